# One missed repeat held up all that only the second `cot-in` had heard
- State: fixed
- Kind: hang
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestARepeatThatTheFirstBridgeHasMissedIsNoSignOfABacklog` in `internal/api/bridge/cotin`

**How it showed.** A beacon repeated one marker every 5 s, and the first bridge missed one datagram. A marker that only the second had heard was not published in 60 s. No release had this.

**Cause.** Each update stood for the repeat before its own, and so looked late. [Nothing went for nine seconds after a late copy](short-cut-doubles-a-groups-backlog.md).

**Fix.** A copy is late only if the latest equal event is old too. That needs no other machine's clock.

**Cost.** None.
