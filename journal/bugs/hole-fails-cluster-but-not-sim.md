# A reader that was rightly told of a hole failed the run
- State: fixed
- Kind: wrong
- Case: `lab/hole-fails-cluster-but-not-sim`
- Found by: an independent tester (a model)
- Test: `TestAReaderWaitsAtAHoleAndItsNodeHasNotFailed` in `internal/lab/cluster`

**How it showed.** `cluster` said "node 3 failed" where `sim` passed.

**Cause.** Its reader took every error but a branch for a failure.

**Fix.** It records the notice, which the checker then judges, and waits for a holder.
