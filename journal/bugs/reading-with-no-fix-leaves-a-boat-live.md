# A reading with an impossible position left the last one shown as current
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestEveryMapEndsWithWhatDevicesLastSaid` in `internal/api/livemap`, and `TestEveryClientEndsWithWhatDevicesLastSaid` in `internal/api/bridge/cotout`

**How it showed.** After a reading at 91, 181, at 1000, 1000 or at NaN, the boat kept its old place and words under "Live".

**Cause.** Both screens dropped a feature whose geometry was refused, without reading its `id`.

**Fix.** Any wrong or missing geometry marks that `id` as last known, as 0, 0 does. That goes for a crew's marker with no subject too.

**Cost.** None is known.
