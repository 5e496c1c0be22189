# A cot-out that started again served old positions from the state
- State: fixed
- Kind: wrong
- Case: its test
- Found by: a trial of [another fix](sender-passes-its-own-backlog-during-a-stop.md), on a busy machine
- Test: `TestNoValueIsServedThatTheStateReplacesOnItsWayToBeingExact` in `internal/api/backfill`

**How it showed.** Across a restart, a TAK client saw a boat at 1042, 122, 262, 282, 382, 562 and 1182. No release had this.

**Cause.** A node that works its state out from its log tells a watch of the values on the way. The bridge served each as it came, unless it had already read a newer one.

**Fix.** It serves the state only once that is exact.

**Cost.** Behind a slow link, markers from the state come together at the end, and not bit by bit. While the state cannot be exact, as on links slower than the stream, clients get only what is read from the log.
