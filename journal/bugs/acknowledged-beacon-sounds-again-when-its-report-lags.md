# An acknowledged SOS sounds again if `cot-in` hears a repeat before the crew's own report comes
- State: fixed
- Kind: wrong
- Case: `screens2/acknowledged-beacon-sounds-again-when-its-report-lags`
- Found by: an independent tester (a model)
- Test: `TestABeaconsRepeatIsItsCrewsOnlyWhileThatCallStandsAndIsFresh` in `internal/api/bridge/cotout`

**How it shows.** It takes one ordinary fault. The tester saw this: a beacon is heard by cot-in and by its own cot-out, and another crew acknowledges it. While the caller's node has no link for 8 s, that crew's panel sounds again, and its ATAK gets a second alert.

**Cause.** The two copies are paired by the event's time, so each repeat is a new alarm until its twin arrives.

**Fix.** While the crew's call is on show, a repeat within two minutes of its last report is the crew's too. After that the post's copy sounds, since it may be a new call.
