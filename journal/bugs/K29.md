# Nodes can settle on links that carry half of what others would
- State: fixed
- Kind: promise
- Case: K29, K33
- Found by: the campaign
- Test: `TestASlowLinkOfACutGivesWayToAFasterOne`, `TestANearPeerIsTriedWithNoSignal` and `TestRememberedCutsAreThoseOfAFreshSearch` in `internal/protocol/peers`

**How it showed.** Trial 60012061 got 68% of what better links give. A site of 14 with no signal strength, whose post stood with one tablet far from the rest, got 47%.
Both are kept trials now, and get 97% and 92%.

**Causes.** I printed each node's gains and prices, and found five.

1. Flow counts in full up to 1.1 times the stream. But when a cut limits the stream, the stream is that cut. So widening a cut of 176 gained 17 at most, less than a spare link and the hysteresis.
2. A slow link over the cut was priced at its whole rate, even against a faster one over the same cut.
3. Tolls from the first seconds, of up to 250, decay over many minutes. They closed the post's slots to every later improvement.
4. With no signal, a node whose links were all slow expected no better of any peer.
5. Which side of the cut a peer is on was read from the graph's last max-flow. Valuing one peer ran another max-flow, so the sides were wrong for all peers after it.

**Fix.** While the post holds back, the tenth to spare is worth at least two spare links. A swap that the view shows to widen the limiting cut is judged with all its changes made, and pays no toll.
An untried peer across that cut is expected to be fast, unless a node that stands with this one has measured it. The sides of the cut are saved.

| 62 drawn sites of 7 to 16 nodes, a third with no signal | keep every promise | mean share | the worst |
| --- | --- | --- | --- |
| Before | 57 | 0.949 | 0.47 |
| After | 61 | 0.977 | 0.83 |

**What failed.** Lowering a price by what the new link saves cured the trial, but left the tolls, and the sites with no signal stayed at 0.52 and 0.55. Waiving the toll only where a link replaces
a slower one lifted those to 0.92 and 0.88. It took the trial back to 0.88, since tolls still guarded links that were merely spare.

**Cost.** None that I could measure: the 12 scenarios of 48 nodes that I ran moved by under 0.01, and three days of 120 tablets with churn were as fresh. The site that still misses has [its own entry](many-equal-cuts-are-not-widened.md).
