# A crew's older deletion took its new SOS's marker off ATAK
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestACrewsDeletionLeavesTheMarkerOfAnAlarmThatStands` in `internal/api/bridge/cotout`

**How it showed.** A cut-off crew's tracker deletes its alarm, and raises a new one 3 s later. After the heal other ATAKs, a new one too, have no marker for the SOS. It stays in their list of alerts, and on the map.

**Cause.** Once [the alarm had its own subject](crews-tracker-wipes-its-own-sos.md), only the stream ranked it against the deletion, which it had passed.

**Fix.** An alert that stands has the uid's marker unless a later position that stands does.

**Cost.** None.
