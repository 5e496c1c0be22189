# A tracker's deleted alarm stayed in the state
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAnEndedAlarmLeavesTheState` in `internal/api/bridge/cotin`

**How it showed.** Alarm, deletion, position under one uid at cot-in. The state keeps the alarm and has no deletion. A late tablet behind 30 MB on a link of 100 has it on its map, in its panel and in ATAK after 30 s.

**Cause.** The alarm has the subject `cot/UID/alert`, and its deletion `cot/UID`, where the next position replaces it.

**Fix.** `cot-in` publishes a cancellation before the deletion of a uid that has an alert. It knows the alerts that it has heard, and those that the state had when it started. To cancel with every deletion would sound on every map.

**Cost.** One more urgent update, and a wait of up to 0.25 s when the bridge starts. Not covered: an alert with addressees, one that only another bridge has heard since this one started, and one from before its start that is deleted before its node first answers. A late tablet shows those until it reads the deletion.
