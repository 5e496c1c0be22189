# After an upgrade with a long log, a new SOS raised no alert
- State: fixed
- Kind: wrong
- Case: `releases/upgraded-post-is-deaf-to-a-new-sos`
- Found by: a tester (a model)
- Test: `TestALongHistoryIsReadFromTheNewestAndWithoutBeingAsked`

**How it showed.** Behind 1,200,000 old updates the metric was still 0 after 108 s, with no sign of doubt.

**Cause.** The list read from the first update, for 3 s at each request, and the metric dropped its error.

**Fix.** New updates are read apart from the history, which is read in the background. Until then a gauge says that the list is in doubt. See [one list of calls](../one-list-of-calls.md).

**What it cost.** A post or a spare reads its urgent updates once at each start.
