# A removed unit came back when its tracker reported no fix
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestEveryClientEndsWithWhatDevicesLastSaid` in `internal/api/bridge/cotout`, and `TestEveryMapEndsWithWhatDevicesLastSaid` in `internal/api/livemap`

**How it showed.** After a boat, its subject's removal and a report at 0, 0, a `cot-out` that started showed the boat as last known.

**Cause.** Only a subject's last update was kept, and a unit keeps its place through one with no fix. The map had the same fault in another order of reading.

**Fix.** A subject's last removal is kept apart. The rule for a unit with no fix is now the judge's, and no longer each screen's.

**Cost.** One more mark for each removed subject. A unit that was only left out of an update, and is then listed with no fix, may still be shown as last known by a screen that reads those backwards.
