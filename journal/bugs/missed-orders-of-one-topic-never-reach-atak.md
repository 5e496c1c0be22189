# Of several missed orders on one topic, ATAK got only the last
- State: fixed
- Kind: loss
- Case: `connectors/missed-orders-of-one-topic-never-reach-atak`
- Found by: a tester
- Test: `TestATopicsNextMessageEndsNoOrderAndNoMarker` in `internal/api/bridge/cotout`

`cot-out` let a topic's next message end the last, though the map did not. For [the judge](../one-judge-for-the-screens.md), a bridge's update ends nothing by its subject.
