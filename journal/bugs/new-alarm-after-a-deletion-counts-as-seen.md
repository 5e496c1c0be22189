# A tracker's new alarm counted as seen, after its last had been deleted
- State: fixed
- Kind: wrong
- Case: `new-alarm-after-a-deletion-counts-as-seen`
- Found by: a tester (a model)
- Test: `TestATrackersMarkCoversItsRepeatsAndNotItsNextAlarm`, `TestATrackersAlarmAfterItsRemovalIsUnseen`

**How it showed.** It was listed as seen at a time before it was raised, and raised no alert.

**Cause.** Only a cancellation kept a mark from covering the next alarm.

**Fix.** No mark counts that came before the uid's last deletion, or the dispatcher's removal.

**What it cost.** Nothing.
