# An emptied tablet on a slow link still has a backlog after a minute
- State: open
- Kind: promise
- Case: campaign seed 45001891, without its staging
- Found by: the campaign
- Test: `test/open/links/backlog-outlasts-a-minute.py`

**How it shows.** After a power cut one tablet has an empty disk and a link of 40, beside two of 400, and the load is flat out. That tablet lacks 186 s of the cut, and is 173 s late.

**What is known.** In the 20 s after the last fault, the post twice runs at over 400 packets/s, and makes 5,400 of them. After that it follows the slow link.

Two other seeds of this entry were [a fault of the check](branch-out-of-reach-counts-as-a-backlog.md).
