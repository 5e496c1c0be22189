# A boat that sank on a split's losing side lost its routine reports
- State: fixed
- Kind: loss
- Case: `crews4/kept-reports-never-come-after-a-split`
- Found by: an independent tester (a model)
- Test: `TestRoutineReportsOutliveATabletThatWasCutOffWithANeighbour` in `internal/lab/sim`

**How it showed.** While neighbours kept routine reports, one came back with five on its disk. None was published, and nothing warned.

**Cause.** They named a history that had lost, and the post waited for its own to continue that.

**Fix.** That way of keeping was undone, and [built again on another rule](../what-neighbours-keep.md#the-second-design-the-log-says-whose-turn-it-is). A copy now names the report before it, and the post looks for that in its log, whichever branch first had it.

**Cost.** See [the entry on routine reports](routine-report-has-one-copy.md), which also has what further faults can still lose.
