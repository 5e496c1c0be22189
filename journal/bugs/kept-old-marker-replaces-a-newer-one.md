# A neighbour's copy of an old report replaced the crew's newer one
- State: fixed
- Kind: wrong
- Case: `crews4/kept-old-marker-replaces-a-newer-one`
- Found by: an independent tester (a model)
- Test: `TestARoutineReportFromALostDiskNeverFollowsANewerOne` in `internal/lab/sim`

**How it showed.** A crew that was cut off reported a bridge as open, lost its disk, and reported it as closed. A neighbour then brought the first report, and the map and ATAK went back to "open". No release had this.

**Cause.** The post marked the late report as recovered, with no origin. The screens ordered such a report by when it was published.

**Fix.** Neighbours [no longer keep routine reports](../what-neighbours-keep.md#routine-reports), and the checker no longer allows such a mark.

**Cost.** [A routine report is lost with its tablet's disk](routine-report-has-one-copy.md), as in 89f110f.
