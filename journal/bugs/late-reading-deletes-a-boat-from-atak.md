# A late reading deleted a boat from ATAK
- State: fixed
- Kind: wrong
- Case: `connectors/late-reading-deletes-a-boat-from-atak`
- Found by: a tester
- Test: `TestATopicsNextMessageEndsNoOrderAndNoMarker` in `internal/api/bridge/cotout`

The late reading gave way by its time of arrival, but still ended the newer marker by its subject. For [the judge](../one-judge-for-the-screens.md), a bridge's update ends nothing by its subject.
