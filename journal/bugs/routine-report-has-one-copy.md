# A queued routine report is lost with its tablet's disk though a neighbour is in reach, and a thief's reports past 64 MiB are not sent again
- State: open
- Kind: loss
- Case: N57
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestANeighbourKeepsThePositionOfATabletThatIsCutOff` in `internal/protocol/uplink`, which skips while it shows

**Tried.** One neighbour kept the routine reports of a tablet that was cut off. That gave wrong answers, and [was undone](../what-neighbours-keep.md#routine-reports).

**Still open.**

- A routine report has one copy until the post has it. The whole story is in `TestRoutineReportsOutliveATabletThatWasCutOffWithANeighbour` in `internal/lab/sim`, which skips while it shows.
- Reports that a stolen post accepted are not sent again past 64 MiB. The outbox says so, and they can be republished.
