# A boat that sinks on a split's losing side loses its routine reports
- State: open
- Kind: loss
- Case: `crews4/kept-reports-never-come-after-a-split`
- Found by: an independent tester (a model)
- Test: `TestRoutineReportsOutliveATabletThatWasCutOffWithANeighbour` in `internal/lab/sim`, which skips while it shows

**How it showed.** While neighbours kept routine reports, one came back with five on its disk. None was published, and nothing warned.

**Cause.** They named a history that had lost, and the post waited for its own to continue that.

**Tried.** That way of keeping also gave wrong answers, and [was undone](../what-neighbours-keep.md#routine-reports). No copy waits now, but the reports are still lost, since [they have only one](routine-report-has-one-copy.md).
