# A crew's vehicle or bullseye reached no other ATAK
- State: fixed
- Kind: promise
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestATAKGetsAllThatDescribesAThing` in `internal/api/bridge/cotout`

**How it showed.** `<model>` and `<bullseye>` were cut from a crew's events in silence.

**Cause.** They were not among the details that are known only to describe their own event.

**Fix.** They are now, as are those for military symbols, hidden labels and extruded shapes. The names of those others are from memory of ATAK's source.

**Cost.** None is known.
