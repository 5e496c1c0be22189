# The simulator stopped as a tablet walked into reach
- State: fixed
- Kind: wrong
- Case: `lab/walker-is-blamed-as-it-comes-back`
- Found by: an independent tester (a model)
- Test: `TestSimPassesRunsInWhichTheNodesDidRight` in `cmd/tidecast`

**How it showed.** A tablet came into reach 60 s after publishing ended, the run stopped in that second, and `eventual` was broken.

**Cause.** The minute of grace ran from the start of the last event, and not from the end of its move.

**Fix.** It runs from `World.Settled`, as the checker's deadline does. A run whose readers all have everything still ends at once.
