# A tracker's removed alarm is drawn again at its next position
- State: fixed
- Kind: wrong
- Case: `screens2/removed-alarm-is-drawn-again-at-the-next-position`
- Found by: an independent tester (a model)
- Test: `TestARemovedAlarmDoesNotComeBackWithItsTracker` in `internal/api/livemap`

**How it shows.** It takes plain use. The tester saw this: a tracker raises an alarm under its own uid, and the dispatcher removes it. Its next ordinary position draws the alarm again, while the panel says that it was taken off, and ATAK has none.

**Cause.** The removal only hides the map's copy of the alarm, for as long as the tracker itself stays removed.

**Fix.** A removal of the id ends the copy too, wherever it ends the alarm in the panel.
