# After a kill at a notice, `subscribe` went back only with the next update
- State: fixed
- Kind: hang
- Case: `idle-stream-holds-back-the-owed-notice`
- Found by: an independent tester (a model)
- Test: `TestARunThatDiedAsItCrossedABranchIsFinishedByTheNext` in `cmd/tidecast`

**How it showed.** Its reader had undone some updates, and the old side had then won. They did not come again until something new was published.

**Cause.** [The next run](kill-after-a-notice-leaves-a-gap.md) waited for the node's answer before it acted on the notice that it owed.

**Fix.** The cursor file keeps `void` and `honest` too, so the run needs no answer. One step at the start replaces a rule for each kind of answer.

**Cost.** None.
