# A crew's tracker wiped its own SOS with its next position
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestEveryMapEndsWithWhatDevicesLastSaid` in `internal/api/livemap`, and `TestEveryClientEndsWithWhatDevicesLastSaid` in `internal/api/bridge/cotout`

**How it showed.** A tracker at a crew's `cot-out` raised an alarm under its own uid. Its next position took the mark off every map, and an ATAK that connected got no alert.

**Cause.** The two had one subject. The map also let any later report of a uid hide an SOS.

**Fix.** Both bridges take their subjects from `cot.Event.Label`, which gives such an alarm its own. Only a word on the call, or the post, ends a crew's SOS. A crew's deletion does not, since its next alarm may pass that on the way.
So `cot-out` sends a cancellation when its client deletes an alarm, which also clears it from an ATAK that was away. On the map, the SOS follows the device that raised it.

**Cost.** One more subject for each such tracker. A crew's own program must end an alarm with a cancellation, or under the alarm's subject.
