# An SOS from ATAK with no fix was never placed
- State: fixed
- Kind: wrong
- Case: `connectors/sos-from-atak-with-no-fix-is-never-placed`
- Found by: a tester
- Test: `TestAnAlarmFromATAKWithNoFixFollowsItsCrew` in `internal/api/bridge/cotout`

Both programs moved only the map's own SOS with its crew, and a point at 0, 0 gave no id to remove. Any call now follows its crew, and takes its id from its event.
