# A queued position, and the routine reports behind it, are lost with their tablet's disk though a neighbour is in reach, and a thief's reports past 64 MiB are not sent again
- State: open
- Kind: loss
- Case: N57
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestANeighbourKeepsThePositionOfATabletThatIsCutOff` in `internal/protocol/uplink`, which skips while it shows

**Fixed in part.** A tablet with no way to the post now gives one neighbour its routine reports, and that delivers them if the tablet does not (`TestRoutineReportsOutliveATabletThatWasCutOffWithANeighbour` in `internal/lab/sim`).
The post marks one as recovered if a later report may have passed it, and readers then take one with no subject for older than any other. A neighbour gives them about 8 MB, or less on a small disk.

**Still open.**

- A report with a subject that has not left has one copy, and so have those behind it. A keeper could publish it after its sender had called it replaced. [The options](../what-neighbours-keep.md) are in the journal.
- A backlog has one copy while its tablet has a way to the post.
- Reports that a stolen post accepted are not sent again past 64 MiB. The outbox says so, and they can be republished.
