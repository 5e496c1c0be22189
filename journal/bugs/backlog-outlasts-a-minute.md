# An emptied tablet on a slow link still has a backlog after a minute
- State: open
- Kind: promise
- Case: campaign seed 45001891, without its staging
- Found by: the campaign
- Test: `test/open/links/backlog-outlasts-a-minute.py`

**How it shows.** After a power cut one tablet has an empty disk and a link of 40, beside two of 400, and the load is flat out. That tablet lacks 186 s of the cut, and is 173 s late.

**What is known.** In the 20 s after the last fault, the post twice runs at over 400 packets/s, and makes 5,400 of them. After that it follows the slow link.

The tablet's reader is ahead of its emptied disk, so its real backlog is short. Until it has found the reader's place, the tablet counts the whole gap, takes it for long, and lets the post run free. Finding the place takes 12 s on that link,
which the live stream shares. It fails on 18 seeds of 20. Treating a backlog of unknown length as short, with the search ahead of the stream, has not been tried.

Two other seeds of this entry were [a fault of the check](branch-out-of-reach-counts-as-a-backlog.md).
