# A long route was published, and reached no other ATAK
- State: fixed
- Kind: loss
- Case: `connectors/long-route-reaches-no-other-atak`
- Found by: a tester
- Test: `TestALongRouteReachesTheOthersOrItsCrewIsTold` in `internal/api/bridge/cotout`

Each receiving bridge adds the crew's name to every point's uid, and it also wrote an end tag for every empty element. That took 57 KB past ATAK's buffer. Empty elements now stay short, and the sending bridge makes the same conversion first, and says NOT SENT if the result is too long.
