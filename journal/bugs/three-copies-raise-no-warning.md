# Three copies of a folder hid each other
- State: fixed
- Kind: promise
- Case: `record/three-copies-raise-no-warning`
- Found by: an independent tester (a model)
- Test: `TestAnyNumberOfCopiesThatReportInTurnAreTwins` in `internal/protocol/watch`

**How it showed.** With one folder on three devices the post had no warning. With two it warned.

**Cause.** It remembered two lives, and three that reported in turn evicted each other.

**Fix.** It keeps up to 16 lives while they are heard, and a newcomer evicts none.

**Cost.** None that was measured.
