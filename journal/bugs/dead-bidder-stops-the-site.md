# A node that dies as it bids stops the site for half a minute
- State: open
- Kind: promise
- Case: its test
- Found by: an independent tester (a model)
- Test: `test/open/terms/dead-bidder-stops-the-site.py`

If a spare or a returning post dies just as it bids, nothing is accepted for 25 to 39 s. Three storms on real nodes showed it. Nothing was lost.

The script's 25 s is the sum of two waits. Every node gives a ballot 10 s to open its term, and the next spare then waits 15 s for the silent bidder, which [may have opened one](../the-panel.md).
The two could perhaps run together. That has not been tried.
