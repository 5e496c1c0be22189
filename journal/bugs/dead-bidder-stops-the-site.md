# A far node that dies as it bids stops the site for 18 s
- State: open
- Kind: promise
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAPostThatDiesAsItTakesTheRoleBackStopsNobodyForGood` in `internal/protocol/ledger` pins what is left, and `TestANearBidderThatDiesCostsNoMoreThanADeadPost` what is mended

If a spare or a returning post died just as it bid, nothing was accepted for 25 s or more. Three storms on real nodes showed it. Nothing was lost.

Within 12 hops of the last post [it now takes 3 s](../signs-of-life.md). A node that is further away has the panel remember it, to save two trips, and so may have opened a term that the panel never heard of.
The next spare waits 15 s for it. Such a bidder could name its future witnesses in its call, so that they can answer for it. That has not been tried.
