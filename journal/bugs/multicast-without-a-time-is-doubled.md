# A second bridge misjudged which multicast events the first would publish
- State: fixed
- Kind: wrong
- Case: `connectors/multicast-without-a-time-is-doubled`, `connectors/backlog-doubles-multicast-events`, `connectors/alert-at-boot-waits-for-all-history`
- Found by: an independent tester (a model)
- Test: `TestAnEventHasOneKeyWhicheverBridgeFillsInItsTime` in `internal/api/bridge/cotin`

**How it showed.** Events with no `time` came twice, and so did those that waited behind the first bridge's backlog. An alert that was heard before the node answered waited 78 s, behind 1,500,000 updates.

**Cause.** The key held a time that each bridge fills in; three seconds were allowed whatever the backlog; and an event with no place was looked for from update 1.

**Fix.** The key leaves out `time` and `start`. An ordinary event waits while updates wait at the post. One with no place is looked for in the last 16,384 updates. Only the first has a test in the repository.

**Cost.** In a lasting overload, a second bridge's own ordinary events wait for its end.
