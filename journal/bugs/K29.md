# Nodes can settle on links that carry half of what others would
- State: open
- Kind: promise
- Case: K29, K33
- Found by: the campaign
- Test: `test/open/links/poor-links-are-kept.py`

Two sites show it. `tidecast sim` on `{seed: 1, duration: 85s, nodes: 14, radio: {signal: false}, layout: {kind: crews}, load: [{pps: max}]}` gets 334 to 381 where links for 715 exist.
The post and one tablet stand together, far from the rest. With no signal, and everybody hearing everybody, nothing shows that their pair is fast, and it is never tried. An untried peer is expected to be
as slow as the node's other links. It needs a deliberate trial of untried peers while the post holds back, and the post itself never bids for supply.

Trial 60012061 gets 176 of 270. A tablet has free slots and a peer at 137, but that peer is full, and its cheapest link, of 63, crosses the same cut. The gain counts only flow up to 1.1 times the pace,
which the cut itself sets, and the price counts the 63 in full. A swap should be valued by the flow with both changes made.

Taking the demand as 1.5 times the pace while the post holds back changed neither site, and was dropped.
