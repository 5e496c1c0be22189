# A small state is slow to become exact on a slow link
- State: fixed
- Kind: promise
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestLittleFollowsTheLastPageOfASmallState`, `TestATabletThatIsReadingOnTakesTheSweepOfALull` and `TestPagesThatLagBehindABurstAreNotAllFetchedAndAreMadeGoodInTheLull` in `internal/protocol/ledger/pager`

**How it showed.** A new tablet on a link of 100 packets a second had all of 500 tiny subjects in 1.5 s. They were exact only after 6 to 25 s, and on a returning tablet after 15 s to over 40 s.

**Cause.** A node must [read on from the last page](../../docs/design/state.md#reading). A table of one page got no sweep in a lull, and a page written in a burst may name a place thousands of packets before itself.
A returning tablet also spent its link on reading on from where it had left off.

**Fix.** [Small tables get sweeps and more pages, and tablets notice them](../nearest-the-present-first.md#a-small-state). A tablet that joins the instant that a burst ends takes about 5 s, of which the post needs up to 4 s to see the lull.
