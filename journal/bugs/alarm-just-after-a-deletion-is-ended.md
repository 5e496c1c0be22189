# `cot-in` ended an alarm that was raised in the same second as a deletion of its uid
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model), on real processes
- Test: `TestAnAlarmThatComesAfterADeletionStandsUntilTheNext` in `internal/api/bridge/cotin`

**How it showed.** A tracker whose times are in whole seconds deleted its marker, and raised an alarm 0.3 s later. The alarm was on no screen. No release had this.

**Cause.** [A fix](alarm-deleted-at-another-bridge-stays-in-the-state.md) had the bridge publish under `ended/` for an alarm that it learnt of after a deletion, if two clocks put the alarm first.
It took equal times for earlier ones, and judged its own alarms too. And [both clocks were the sender's](one-slow-clock-lets-a-deletion-end-a-later-alarm.md).

**Fix.** That path is deleted. A deletion cancels only the alarms that its bridge knew of when it heard it, which needs no clock. The bridge publishes nothing under `ended/`, so a deleted beacon's late repeats leave no values there, where they had no expiry.

**The way that lost.** Stricter comparisons would have passed the tester's cases. But clocks prove no order, and an ending by name cannot be undone.

**Cost.** An alarm that reaches a bridge only after its deletion [stays in the state](alarm-deleted-at-another-bridge-stays-in-the-state.md).
