# If a whole side of a split restarts with slow clocks, an older value wins when the sides meet

- State: open
- Kind: wrong
- Case: what is left of `remains/spares-slow-clock-reopens-a-closed-road`
- Found by: a tester (a model)
- Test: `test/open/remains/clocks-order-a-split-after-a-blackout.py`

**How it shows.** One side was off for 20 s, and its clocks stood still. Its spare was promoted, and accepted "closed" after the post's "open". Once the sides had met, the state said "open", marked only `recovered`.

**Cause.** Where nothing else orders two sides' updates, the posts' clocks do. [A spare asks its voters for the time](spares-slow-clock-reopens-a-closed-road.md), and needs two that have run since the last packet, on this release. A post that itself restarts in a split with a slow clock asks nobody.

**What a cure needs.** The two posts' clocks would be compared when they meet. A mark alone was tried, and that entry says why it lost.
