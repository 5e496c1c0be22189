# Any crew can end a tracker's alarm for everybody, by sending it back and cancelling it
- State: fixed
- Kind: wrong
- Case: `screens2/crew-takes-down-a-trackers-alarm`
- Found by: an independent tester (a model)
- Test: `TestACrewThatPassesOnAnothersAlarmCannotEndIt` in `internal/api/bridge/cotout`

**How it shows.** It takes plain use (a TAK client that passes on an alarm; any crew's copy of its uid, type and time will do). The tester saw this: a tracker's alarm comes in by cot-in. One crew's client sends it back 5 s later, and then cancels. The alarm, which the tracker never ended, is on no map (a new one included), in no panel and not in another crew's ATAK.

**Cause.** An alarm is taken to belong to whichever crew reports the same uid, type and time within 30 s, and every crew has been sent it by then.

**Fix.** An alarm is a crew's only if it is from a device whose position that crew has given as its own. One that is passed on shows twice. [A crew that poses as the device](crew-poses-as-a-tracker.md) can still end it.
