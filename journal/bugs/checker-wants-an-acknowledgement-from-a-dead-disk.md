# The checker wants an acknowledgement whose only copy was on a disk that died

- State: open
- Kind: promise
- Case: campaign seed 9910332
- Found by: the campaign
- Test: `test/open/links/checker-wants-an-acknowledgement-from-a-dead-disk.py`

**How it shows.** The run breaks `receipts`: the post does not list that node 2 acknowledged order 81. It fails in the same words on 7912c1fc.

**Cause.** Node 2 has no link from 5.57 s to 13.38 s. It acknowledges the order at 5.72 s and crashes at 7.81 s. Its disk dies for good at 8.33 s, and it restarts on that.
So no other node can have heard of the acknowledgement, and [a tablet with no link has the only copy](unheard-acknowledgement-dies-with-its-disk.md). The post rightly lists the order as received.
The promise is for a tablet that keeps its disk, but `check/receipts.go` knows only of disks that were emptied or rolled back.

**Why it stays.** Excusing every node that restarts on a dead disk [was refused before](post-forgets-an-acknowledgement.md), since it hides what a post or a neighbour should have kept.
The check should excuse only a tablet that had no link from its acknowledgement until it stopped, much as `diedWithItsDisk` does for reports. That change needs a second reader, and has not been made.
