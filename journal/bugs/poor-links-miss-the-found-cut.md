# Flat out, sites with poor links get 68 to 84% of what good ones would carry
- State: open
- Kind: promise
- Case: N83
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `test/open/links/poor-links-miss-the-found-cut.py`

The row on poor links was removed, but flat out, with real packets, a site of 300 in crews gets 0.68 of the cut found, lossy corridors 0.77 and 0.80, and a long one 0.84; the cure was reverted.

At 89f110f the evidence was in b7dffd8f, 381d7ce0; journal/trading-links.md ("before"), journal/raising-the-weakest-cut.md.

In the test a lossy corridor of 80 gets 78%. The layout `crews` with 300 nodes gets 65%, on seed 101 with 1% loss, 2 ms of jitter and `rate_by_range: [[120, 400], [600, 40]]`.

**The scheduler is not the cause.** On that corridor the worst tablet gets 419 packets/s, and the links that are held carry 436 at best. The checker finds links that carry 547, so no scheduler could get over 0.80 of that. The choice of links has no fix yet.

**[The ideal scheme](../the-ideal-scheme.md#the-figures)** takes its links as given. A fluid model gets 436 packets/s on those that are held and 547 on the best that are found, against our 419, so this is a miss in the choice of links.
