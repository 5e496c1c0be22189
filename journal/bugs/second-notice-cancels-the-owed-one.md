# A second branch made `subscribe` forget a notice that it had printed
- State: fixed
- Kind: wrong
- Case: `second-notice-cancels-the-owed-one`
- Found by: an independent tester (a model)
- Test: `TestARunThatDiedAsItCrossedABranchIsFinishedByTheNext` in `cmd/tidecast`

**How it showed.** It was killed after printing a notice that went back to 1. The next run met another branch, which forked at 6, and went on from there. Its reader never got 2 to 6 again.

**Cause.** [My fix for that kill](kill-after-a-notice-leaves-a-gap.md) let any new branch notice stand in for the owed one.

**Fix.** I first compared the two. Now [the owed notice always comes first](idle-stream-holds-back-the-owed-notice.md), and that rule is deleted.

**Cost.** None.
