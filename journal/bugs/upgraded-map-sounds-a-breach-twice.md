# An upgraded map rang twice for one breach
- State: fixed
- Kind: wrong
- Case: `releases/upgraded-map-sounds-a-breach-twice`
- Found by: a tester (a model)
- Test: `TestAnAlertThatAnEarlierReleaseSavedIsOneAlertAndEnds`

**How it showed.** The panel had two alarms for one geofence breach.

**Cause.** Earlier releases kept a breach as an alarm, and the state then gave it again under a breach's key.

**Fix.** The converter gives it today's kind and key.

**What it cost.** Nothing.
