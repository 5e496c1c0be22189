# Readings that expired at the broker were dropped with no word
- State: fixed
- Kind: promise
- Case: `brokers/expired-readings-are-dropped-with-no-word`
- Found by: a tester (a model)
- Test: `TestDropsAreToldOnlyOfABrokerThatCounts`

**How it showed.** Ten readings expired while the bridge was stopped, and it said nothing.

**Cause.** A second watcher of packet ids began afresh at each connection, and the oldest readings are the first to expire.

**Fix.** That watcher is gone. Gaps are counted from the bookmark, and a trial message follows every backlog.
