# Flat out, a site of dense crews gets 82% of what good links would carry
- State: open
- Kind: promise
- Case: N83
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `test/open/links/poor-links-miss-the-found-cut.py`

**How it shows.** On the layout `crews` with 300 nodes and seed 101, the worst tablet gets 515 packets/s. The links that are held carry 532, and the checker finds links that carry 626. So the miss is in the choice of links.

**What is mended.** That site got 65%, and a lossy corridor of 80 got 78%. Two gateways of the corridor spent their slots on each other, and no single swap could part them. [A huddle](../huddles.md) does, which `TestAHuddleWidensACutThatNoSwapCan` shows.

**What is left.** A tablet that hears 64 or more calls no huddle, so a gap beside a large crew is still left partly to single swaps. A huddle there fills up with the crew's own members before it reaches the other gateways.
It would have to spread along the gap, by the pairs that cross it, and not by hops. Sites with no signal strength have no huddles either, since nobody can tell a new link's rate.

**[The ideal scheme](../the-ideal-scheme.md#the-figures)** takes its links as given.
