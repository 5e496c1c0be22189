# A returning relay publishes an old SOS again
- State: fixed
- Kind: wrong
- Case: history/returning-relay-publishes-an-old-sos-again
- Found by: an independent tester (a model)
- Test: `TestAReportIsNewOnlyIfNoHoleCanHideIt`

A relay left with the first sending of an SOS, and brought it much later to a promoted spare that lacked old history. The SOS sounded twice.

**Cause.** The post took any first sending as proof that the report was new, though an urgent piece may wait at a relay for ever.

**Fix.** A first sending proves only that the report is no older than the term for which it was sent. One from another term waits for the history since it was queued.

An SOS waits only 30 s, and then [comes with `may_repeat`](report-in-doubt-can-come-twice.md). The case is [restaged](../restaged-cases.md) to allow that marked copy, and no other.
