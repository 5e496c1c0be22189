# Removing a tracker's position hid its alarm
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAnAlarmIsDrawnAfterItsTrackersPositionIsRemoved` in `internal/api/livemap`, and `TestAnAlarmKeepsAMarkerAfterItsTrackersPositionIsRemoved` in `internal/api/bridge/cotout`

**How it showed.** The dispatcher removes the position of a tracker whose alarm is under its own uid. The red point leaves the maps; the alarm stands in the panel and in every ATAK's list, with no marker.

**Cause.** The alarm had been given its own subject, and so stood. But both screens still took its marker away with the position.

**Fix.** The map has lost that rule, and `cot-out` gives the marker back to the alarm.

**Cost.** The dispatcher removes the two separately.
