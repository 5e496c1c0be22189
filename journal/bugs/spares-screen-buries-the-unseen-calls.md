# After a takeover the dispatcher's screen buried the unseen calls
- State: fixed
- Kind: wrong
- Case: S6
- Found by: a tester (a model)
- Test: `TestADispatcherWhoMovesToTheSpareHasOnlyTheUnseenCalls`

**How it showed.** The first call was the 35th of 72 alerts. The others were the dispatcher's own orders, and calls that had been marked.

**Cause.** The dispatcher's page showed the panel of the spare's crew.

**Fix.** It leaves out an earlier post's orders, which still ring on the crew's own page. Marked calls are silent, and unseen ones come first, even if the crew had silenced them.

**What it cost.** Nothing.
