# A tracker that lost its fix vanished from ATAK
- State: fixed
- Kind: wrong
- Case: `connectors/tracker-with-no-fix-vanishes-from-atak`
- Found by: a tester
- Test: `TestATopicsNextMessageEndsNoOrderAndNoMarker` in `internal/api/bridge/cotout`

The reading gave no marker, but ended its subject's last. A unit now keeps its last place, as on the map, whether or not its subject is a bridge's.
