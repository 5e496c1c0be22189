# A retry after a restart drops a newer position
- State: fixed
- Kind: loss
- Case: `crews/retry-after-a-restart-drops-a-newer-position`
- Found by: a tester (a model), on real processes
- Test: `TestARestartOrARetryChangesNoFate` in `internal/protocol/uplink`

Position A was published, B was queued, and the tablet restarted. A retry of A then replaced B, and the post dropped A as a repeat. Reports' ends were kept only in memory.

A retry and a question now go through one function, whose table is read from the files. A report whose files are removed first gets a slot in `run-fates`.
That costs up to 512 KiB, and one more sync for a report that is replaced. [The design](../one-fate-for-each-report.md) says why it is a ring.
