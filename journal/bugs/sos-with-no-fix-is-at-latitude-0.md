# An SOS with no fix was drawn at latitude 0 in ATAK
- State: fixed
- Kind: wrong
- Case: its test
- Found by: a tester
- Test: `TestACallForHelpWithNoFixIsShownWhereItsCrewIs` in `internal/api/bridge/cotout`

ATAK had the crew's position, but the alarm did not use it. Such a call now follows its crew's last position, whichever of the two comes first.
