# A far node that dies as it bids stops the site for 18 s
- State: fixed
- Kind: promise
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestABidderThatDiesCostsNoMoreThanADeadPost` in `internal/protocol/ledger`

If a spare or a returning post died just as it bid, nothing was accepted for 25 s or more. Three storms on real nodes showed it. Nothing was lost.

Within 12 hops of the last post [that was cut to 3 s](../signs-of-life.md). A node that is further away has the panel remember it, to save two trips, and so may have opened a term that the panel never heard of.
Only it could say, so the next spare waited 15 s for it and forced a term.

**The fix.** Such a bidder names one neighbour as its *second*, and counts no receipt until both have saved its first panel. An answer from either then shows the next candidate that panel, or that nothing was marked.
The pause is under 4 s, and the term is sure. The extra trip is one hop: a takeover from 100 hops away paused for 8.124 s before, and 8.121 s after.
Naming all its future witnesses would have needed their disks' names and a second kind of quorum. The model catches a bidder that does not wait for its second, and a second that answers from a wiped disk.

The first version took 4.1 s, since a candidate learns of the bidder from the answers, and asked its second only with the next call. It now calls again at once.

If the bidder and its second both die in that moment, nobody in reach can tell that from a split. The next spare then [waits 15 s](../../docs/design/panel.md#forced-terms), as for a post that is lost with its panel.
