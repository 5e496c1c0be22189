# A node with 512 readers made `cot-out` and the map exit
- State: fixed
- Kind: crash
- Case: `leads/busy-node-makes-cot-out-exit`, `map/busy-node-makes-map-exit`
- Found by: an independent tester (a model)
- Test: `TestABusyNodeIsAskedAgain` in `internal/api/bridge/cotout`, `TestTheMapGivesItsTokenAndOutlastsABusyNode` in `internal/api/livemap`

Both took a 429 for a lasting refusal. The map now tries again after 429 and 408. Once `cot-out` is reading, it ends only if the node is another site's, and says why it is retrying.
