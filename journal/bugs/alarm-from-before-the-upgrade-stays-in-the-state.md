# An alarm from before the upgrade stayed in the state once cancelled
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAnEndedAlarmLeavesTheState` in `internal/api/bridge/cotin`

**How it showed.** A tracker's alarm from 89f110f is cancelled after the upgrade, and `tidecast state` then gives both the alarm and its cancellation. A late ATAK was right.

**Cause.** 89f110f stored it under `cot/UID`, and its cancellation now has `cot/UID/alert`.

**Fix.** `cot-in` [knows which subjects have an alert](deleted-alarm-stays-in-the-state.md), and adds a deletion where the old one does.

**Cost.** One more update for each such alarm. One that is cancelled before the bridge's node first answers stays until it expires, or its tracker reports.
