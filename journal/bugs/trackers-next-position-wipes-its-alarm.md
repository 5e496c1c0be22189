# A tracker's next position wiped its alarm
- State: fixed
- Kind: wrong
- Case: `public/trackers-next-position-wipes-its-alarm`
- Found by: a tester
- Test: `TestATrackersNextPositionLeavesItsAlarmStanding` in `internal/api/bridge/cotout`

Both programs kept one event for each uid, and some trackers raise an alarm under their own. Both now keep the last alert or cancellation beside the last other event. The state still has only the position, since `cot-in` may not change the subject of an event that it has saved.
