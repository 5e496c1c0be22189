# The plan ignored a shared channel
- State: fixed
- Kind: wrong
- Case: `lab/plan-ignores-a-shared-channel`, X13
- Found by: an independent tester (a model)
- Test: `TestNoPlanIsWiderThanASharedChannel` in `internal/lab/plan`

**How it showed.** Nine places were said to carry 300 a second on a channel that gives each 107.

**Cause.** `Radio.Channel` was never read.

**Fix.** No cut is wider than a node's share of the channel. A site that needs more is refused, and so is a plan whose relays would take too much.
