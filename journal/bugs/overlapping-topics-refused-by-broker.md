# Overlapping topics were widened into one that the broker refused
- State: fixed
- Kind: promise
- Case: `bridges/overlapping-topics-refused-by-broker`
- Found by: an independent tester (a model)
- Test: `TestOverlappingTopicsAreAskedForAsTheyAre` in `internal/api/bridge/mqtt`

**How it showed.** Given `gauges/#` and `+/alarm`, the bridge asked for `+/#`, and exited.

**Cause.** Overlaps were avoided by covering them.

**Fix.** Each filter is asked for as it is, and identifiers say which copy counts. The bridge reads a message's packet itself, since the library keeps only one identifier. Covering remains for a broker that has none.

**Cost.** Some brokers send a copy for each filter.
