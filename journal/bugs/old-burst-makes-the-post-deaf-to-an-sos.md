# After a burst of positions, a restarted post raised no alert for an SOS
- State: fixed
- Kind: wrong
- Case: `sizes/old-burst-makes-the-post-deaf-to-an-sos`
- Found by: a tester (a model)
- Test: `TestALongHistoryIsReadFromTheNewestAndWithoutBeingAsked`

**How it showed.** The metric was 0 for two minutes on an idle site.

**Cause.** The burst's 2,500,000 positions had been logged as possible ends, and the list read all of them before the new call.

**Fix.** The list reads new updates first, and the history from the newest back. See [one list of calls](../one-list-of-calls.md).

**What it cost.** Nothing.
