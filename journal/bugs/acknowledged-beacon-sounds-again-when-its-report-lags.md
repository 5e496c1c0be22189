# An acknowledged SOS sounds again if `cot-in` hears a repeat before the crew's own report comes
- State: open
- Kind: wrong
- Case: `screens2/acknowledged-beacon-sounds-again-when-its-report-lags`
- Found by: an independent tester (a model)
- Test: `test/open/screens2/acknowledged-beacon-sounds-again-when-its-report-lags.py`

**How it shows.** It takes one ordinary fault. The tester saw this: a beacon is heard by cot-in and by its own cot-out, and another crew acknowledges it. While the caller's node has no link for 8 s, that crew's panel sounds again, and its ATAK gets a second alert.

**Cause.** The two copies are paired by the event's time, so each repeat is a new alarm until its twin arrives.

It has no fix yet.
