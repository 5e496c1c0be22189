# A restart of one `cot-in` doubled a group's backlog
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestNoRoutineEventIsLetGoWhileABridgeThatStandsStillMayHaveTheLease` in `internal/api/bridge/cotin`

**How it showed.** With two bridges on one group, one was stopped and started again, and 1,265 of 3,000 markers came twice.

**Cause.** For five seconds the run that had ended still had the lease, so nobody published. After three, both bridges let go of all that they had.

**Fix.** Both now [wait longer than a lease lasts](short-pause-doubles-a-groups-backlog.md), so one of them has it first.

**Cost.** A group's saved events wait up to five seconds after a restart, where they waited three.
