# The plan's own metres were refused as degrees
- State: fixed
- Kind: promise
- Case: `lab/plan-saves-a-scenario-that-is-refused`
- Found by: an independent tester (a model)
- Test: `TestDegreesAreNotTakenForMetres` in `internal/lab/scenario`

**How it showed.** Five tablets on one table made a scenario that `sim` would not read.

**Cause.** The guard against degrees also judged positions that were worked out from places.

**Fix.** Named positions that have the post at exactly 0, 0 are passed.

**A fix that failed.** Passing all that have the post at 0, 0 let through an older test's degrees, whose first row was never filled in.
