# `cot-in` ended an alarm that was raised in the same second as a deletion of its uid
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model), on real processes
- Test: `TestAnAlarmThatComesAfterADeletionStandsUntilTheNext` in `internal/api/bridge/cotin`

**How it showed.** A tracker whose times are in whole seconds deleted its marker, and raised an alarm 0.3 s later. The alarm was on no screen. No release had this.

**Cause.** [A fix](alarm-deleted-at-another-bridge-stays-in-the-state.md) had the bridge publish under `ended/` for an alarm that it learnt of after a deletion, if two clocks put the alarm first.
It took equal times for earlier ones, and judged its own alarms too. And [both clocks were the sender's](one-slow-clock-lets-a-deletion-end-a-later-alarm.md).

**Fix.** An alarm's stamp is its bridge's. The bridge ends one only if it was held up, the readers' own comparison puts it before the deletion, and its sender's time is strictly earlier. It judges none that it has heard itself.

**The way that lost.** The path was first deleted, since clocks prove no order and an ending by name cannot be undone. But the screens go by those clocks anyway, so a late tablet alone then showed the alarm.

**Cost.** An alarm of the deletion's very time [stays in the state](alarm-deleted-at-another-bridge-stays-in-the-state.md).
