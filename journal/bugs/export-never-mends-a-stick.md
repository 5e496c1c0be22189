# A damaged copy of a recovered branch spoilt a stick for good
- State: fixed
- Kind: promise
- Case: `export-never-mends-a-stick`
- Found by: an independent tester (a model)
- Test: `TestAStrandedBranchOnAStickIsKeptAndPublishedAgain` in `internal/host/stick`

**How it showed.** A stick's `stranded-*.seg` was cut. Its updates had long been recovered, and `read` printed them all. Yet `read`, and an export from each of six nodes, exited 1.

**Cause.** The stick counted every branch that it had ever held as wanted, and no node exports one that has come back.

**Fix.** It counts only what has yet to come back, by the rule that already judges what a node owes.

**Left as it is.** `export` refuses a stick whose `export.state` has been deleted, and asks for a new folder. Without that file it looks like a node's own `log` folder, which an export must not write to.

**Cost.** None.
