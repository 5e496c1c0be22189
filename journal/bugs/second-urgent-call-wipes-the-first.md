# A second call on an urgent MQTT topic wiped the first
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAnUrgentCollectionLeavesEarlierCalls` in `internal/api/livemap`

**How it showed.** Two calls on an urgent MQTT topic, each a collection of one point with its own id. The first leaves the map and ATAK, while its line stands in the panel.

**Cause.** Every collection replaced all that its topic had drawn.

**Fix.** Only a routine collection does, on both screens.

**Cost.** An urgent topic's features must be removed by their ids, or by clearing the topic.
