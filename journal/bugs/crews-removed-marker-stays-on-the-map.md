# A marker that its crew removed stayed on the map
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestEveryMapEndsWithWhatDevicesLastSaid` in `internal/api/livemap`

**How it showed.** A crew sent a null geometry with no subject. The map said that the marker was taken off, and went on drawing it.

**Cause.** The map read a report's `id` only if it could draw that report.

**Fix.** It reads the `id` of a removal too, and of a shape that is too large to draw.

**Cost.** None is known.
