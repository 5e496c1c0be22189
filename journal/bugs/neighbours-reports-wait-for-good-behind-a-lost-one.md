# A boat that changed neighbours and then sank lost its routine reports
- State: fixed
- Kind: loss
- Case: `crews4/neighbours-reports-wait-for-good-behind-a-lost-one`
- Found by: an independent tester (a model)
- Test: `TestRoutineReportsOutliveATabletThatWasCutOffWithANeighbour` in `internal/lab/sim`

**How it showed.** While neighbours kept routine reports, the second one came back with five on its disk. None was published, and nothing warned.

**Cause.** It had not been given the report before those, for which the post waited with no limit.

**Fix.** That way of keeping was undone, and [built again on another rule](../what-neighbours-keep.md#the-second-design-the-log-says-whose-turn-it-is). Each neighbour is now given the whole lane in order, so none has a report without those before it.

**Cost.** See [the entry on routine reports](routine-report-has-one-copy.md), which also has what further faults can still lose.
