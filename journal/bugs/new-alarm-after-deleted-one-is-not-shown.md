# A unit's second alarm was taken for a repeat of one that had been dismissed
- State: fixed
- Kind: wrong
- Case: `map/new-alarm-after-deleted-one-is-not-shown`, `leads/second-alarm-of-a-boat-is-not-shown`
- Found by: an independent tester (a model)
- Test: `TestADismissedAlarmHidesOnlyItsRepeatsInAnyOrderOfReading` in `internal/api/livemap`

If the first alarm was deleted, or never cancelled, the next one never reached the panel, even two days later and 10 km away. The same uid and text counted as a repeat at any age.

A dismissal now covers one unbroken sounding. A cancellation, a delete, another text, or ten minutes of silence by the sender's clock or the bridge's ends that.
Comparing the two alarms' times would have been simpler, but would show a long alarm again every ten minutes. So the map keeps the stretches of time in which it sounded, which merge in any order of reading.

A map that was away may show a dismissed alarm until it has read the repeats between.
