# A boat that changes neighbours and then sinks loses its routine reports
- State: open
- Kind: loss
- Case: `crews4/neighbours-reports-wait-for-good-behind-a-lost-one`
- Found by: an independent tester (a model)
- Test: `TestRoutineReportsOutliveATabletThatWasCutOffWithANeighbour` in `internal/lab/sim`, which skips while it shows

**How it showed.** While neighbours kept routine reports, the second one came back with five on its disk. None was published, and nothing warned.

**Cause.** It had not been given the report before those, for which the post waited with no limit.

**Tried.** That way of keeping also gave wrong answers, and [was undone](../what-neighbours-keep.md#routine-reports). No copy waits now, but the reports are still lost, since [they have only one](routine-report-has-one-copy.md).
