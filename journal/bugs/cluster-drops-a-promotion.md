# A promotion of a node that was down was never given
- State: fixed
- Kind: wrong
- Case: `lab/cluster-drops-a-promotion`
- Found by: an independent tester (a model)
- Test: `TestAPromotionReachesASpareThatWasDown` in `internal/lab/cluster`

**How it showed.** A spare was promoted a second before its restart. `sim` passed, and `cluster` accepted nothing more.

**Cause.** The call was skipped and not remembered.

**Fix.** The word is given to each life of the node until it accepts or has held it for a minute, as in the simulator.
