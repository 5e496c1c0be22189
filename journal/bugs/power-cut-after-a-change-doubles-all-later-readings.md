# A broker's power cut after a change of topics doubled all later readings
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAPowerCutAtTheBrokerAfterAChangeOfTopicsDoublesNoLaterReading` in `test/system/bridges`

**How it showed.** All 300 readings that were sent after the cut came again at the bridge's next start.

**Cause.** The broker came back with the former session still subscribed, and with the notes that said so. The bridge passed over those, since it had read the same text before.

**Fix.** It compares a session's notes only with the last that it read or wrote, and so empties the former session again at once.

**Cost.** None.
