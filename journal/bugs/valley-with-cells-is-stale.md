# Through a bad hour, a valley with cells is too stale
- State: open
- Kind: promise
- Case: none
- Found by: measurement
- Test: `test/open/links/valley-with-cells-is-stale.py`

The aim is 5 s at the 95th percentile. [After three fixes](../cells-among-other-links.md), four valleys of 80 tablets had 3.4, 5.8, 6.4 and 17.7 s. None broke a checked promise.
The last is the test. With the later changes to the governor for deep sites, and to links for stalls, it had 40.3 s, which is worse than the 29.8 s before any fix. Each is one run, and that rise has not been traced.

**Cause, as far as it is known.** Fourteen of a cell's 24 return together, and churn begins while they catch up. Replays and news then fill the air, so others' waits run out, and up to 13 nodes speak.
None paces itself below a quarter of the channel, and together they offer twice what it carries. Listeners miss a third of the frames, and those with few links out of the cell hold back the post.

**Left to try.** Leaving the floor to the node that is best supplied.

**With [the rules for mass returns](../mass-returns.md#crowds-on-wi-fi),** news goes before replays in such a cell, and its speakers share one least rate. Six drawn valleys of 80 are then 1.4 to 4.7 s stale, but the test's site has 6.0 s.
The late tablets that were traced are current members of the cell whose links all lie in it, and bring 10 to 40 packets/s each. Their views show those links at 400, since a full channel is not measured.

**At 51d6fc07 the test passes by luck.** Its own seed has 3.4 s, but seeds 3 and 4 have 5.4 and 7.3 s.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out shared channels and group frames.
