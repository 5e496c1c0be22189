# A tracker's alarm through `cot-in`, or a program's routine "SOS", never rang again or raised the alert
- State: fixed
- Kind: wrong
- Case: silence such a call at the post, and wait a minute
- Found by: an independent tester (a model)
- Test: `TestEveryKindOfCallRingsAgainAtThePostUntilItIsMarked`, `TestATrackersMarkCoversItsRepeatsAndNotItsNextAlarm` and `TestTheDispatcherMarksATrackersAlarmAndCountsARoutineCall` in `internal/api/livemap`, and `TestThePostListsAndMarksATrackersAlarmAndRoutineCalls` in `cmd/tidecast`

**How it showed.** The dispatcher's screen showed a call for help, while `tidecast sos` listed none and `TidecastCallIsUnseen` stayed off. The tracker's rang until it was silenced, and the routine one did not ring.

**Cause.** The page, the ringing and the post's list each had their own test of a call. A mark was an order to the caller's tablet, which a tracker lacks, and the list read only urgent updates.

**The fix.** They now have [one definition](../answers-and-messages.md#one-definition-of-a-call), `Picture.Calls`. It also takes in chat that the post hears by itself and that begins with "SOS".
`tidecast send` and the map's notes send such words as urgent anyway: `TestACallInWordsIsSentAsUrgentUnasked` and `TestANoteThatSaysSOSRingsAgainAtThePost`.

**What is no call of its own.** A crew's routine alarm under its subject `cot/…` is how `cot-out` repeats an urgent one, which is the call. An alarm that a program at the post publishes as routine rings once, like a geofence's.
A call of a branch is shown as NOT CONFIRMED, and is listed once the post has it.
