# The loss of one file lost a crew's acknowledgements
- State: fixed
- Kind: wrong
- Case: campaign seed 92001795
- Found by: the campaign
- Test: `TestAcknowledgementsOutliveTheLossOfEachFileInTurnWhileTheTabletIsOff` in `internal/lab/sim`

A tablet's `orders.state` was cut 0.5 s before it crashed, and the post that had its receipt was then replaced. The new post listed the order as not acknowledged.

| option | verdict |
| --- | --- |
| Excuse it in the checker, as a wiped disk is | The crew was told that it was saved, and the rest of the disk was sound. The nodes are at fault. |
| Read the file back more often | That does nothing for a file that is damaged while the tablet is off. |
| Have the post save receipts, and hand them over | It needs new messages, and does nothing for an acknowledgement made with no link. |
| Save the book in two files | Chosen. It costs 8 KiB or more, and a second sync for each save. |

An acknowledgement counts once both files are synced. A node that starts takes all that either has, and saves both if they differ.

The simulator draws the two as one file, so that every kept trial still cuts the file that it did. Even nodes lose the first, and odd nodes the second.
