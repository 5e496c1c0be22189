# A road that an MQTT topic no longer listed stayed closed
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestEveryMapEndsWithWhatDevicesLastSaid` in `internal/api/livemap`, and `TestEveryClientEndsWithWhatDevicesLastSaid` in `internal/api/bridge/cotout`

**How it showed.** A feature that a topic's next collection left out stayed on the map and in ATAK. Five positions with no `id` were five boats, which the dispatcher could not remove.

**Cause.** A bridge's update [ended nothing by its subject](late-reading-deletes-a-boat-from-atak.md), so that one topic could carry many units and orders.

**Fix.** A collection ends its topic's earlier features, ranked as late readings are. It ends no order. A routine feature with no `id` takes its topic's. An urgent one does not, since each may be another call for help.

**Cost.** Units that share a topic must each send a lone feature with an `id`. Those with no `id` that a saved map already has stay until their topic is removed, and ATAK keeps its own copies of them.
