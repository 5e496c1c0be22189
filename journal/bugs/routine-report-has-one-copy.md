# A queued routine report is lost with its tablet's disk though a neighbour is in reach, and a thief's reports past 64 MiB are not sent again
- State: open
- Kind: loss
- Case: N57
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

A queued routine report is lost with its tablet's disk, or with its one file; reports that a stolen post accepted are not sent again past 64 MiB. The first holds only while the tablet has no link; the second is a choice.

At 89f110f the evidence was in reports.md.

It has no fix yet.
