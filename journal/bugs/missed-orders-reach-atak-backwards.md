# Missed orders reached ATAK backwards
- State: fixed
- Kind: wrong
- Case: `connectors/missed-orders-reach-atak-backwards`
- Found by: a tester
- Test: `TestMissedOrdersComeInOrderOrTheCrewIsTold` in `internal/api/bridge/cotout`

A tablet catches up from the newest back, which suits markers, but ATAK adds chat as it arrives. A message now waits until the bridge has had every urgent update before it. The cost is up to 5 s for a new order on a tablet that is far behind. After that it goes, and the crew is told of each order that then comes below a later one.
