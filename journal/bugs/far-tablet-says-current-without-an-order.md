# A far tablet of an idle site says that it was current later than it was
- State: fixed
- Kind: wrong
- Case: `far-tablet-says-current-without-an-order`
- Found by: an independent tester (a model)
- Test: `TestAFarTabletThatLacksAnOrderDoesNotClaimToHaveBeenCurrentSince` in `internal/host/overview`

**How it showed.** An idle line of 40 breaks near the post, which then accepts an order. The last tablet lacks it, and its `stale_s` points to 6 or 7 s after that. With a stream running it is right.

**Cause.** A tablet dates the post's word by its arrival. On an idle mesh that word moves one hop with each heartbeat, about 0.25 s.

**Fix.** Each relay adds the time that it held the word, and the time on the link. The simulator now fails any node that claims to be fresher than it is. [The age of news](../the-age-of-news.md) has the design and its costs.
