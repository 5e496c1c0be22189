# Flat out, the example levee of 800 misses `delay`
- State: open
- Kind: promise
- Case: `scenarios/levee-800.yaml`, N29
- Found by: regenerating the performance page
- Test: `test/open/links/long-levee-is-late.py`, and for the part that is mended `TestAShortMessagePassesALongOneThatWaitsForAFrameOfItsOwn` in `internal/protocol/link`

**How it showed.** Its p99 was 5.36 s, where cc24e33 had 4.66 s. When it was traced, it had become 8.65 s, and `admission` broke too.

**Cause.** The packets were on time, and the marks were not. A message that is too long to ride beside data waits 50 ms at each hop for a frame of its own, and a link's messages left strictly in order.
The trace shows marks moving at 50 hops a second until they met a front that moved at 15, and going no faster than that front. Past hop 100, tablets held 1,400 packets that they could not deliver.
The governor hears only what tablets hold, so it saw nothing. Which long message made the front was not identified, and no bisection was run.

**Fix.** A short message may pass up to eight long ones. The p99 is 4.92 s, at a share of 0.889, and every promise is kept. That is one seed, and the margin is thin: the way alone takes 3.8 s under load.

**Wrong guess.** I first had the post slow for a smaller backlog on a long way. The p99 was then 9.24 s, and `rate` broke as well.

**Cost.** None was measured. Losses could already reorder messages.

**Why it is open again.** The same seed now has a p99 of 5.4 s, and breaks `admission` too, both with and without [the mended search](search-takes-its-own-jam-for-the-cut.md).
The search ends at 319 on a cut of 317, and the mean share is 0.96. It passed at 0.889. Aiming lower on so deep a site has not been tried since the marks were mended.
