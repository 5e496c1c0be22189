# Flat out, a long corridor can miss its rate
- State: open
- Kind: promise
- Case: seed 41
- Found by: a run on a new seed
- Test: `test/open/links/long-corridor-misses-its-rate.py`

**How it shows.** The links held have a cut of 825, and the checker finds 913. The worst tablet gets 595, and `admission` breaks too. Links still change 0.28 times a node and minute.

**Cause.** Not traced. Late swaps may dent the cut, and the post may be slow to climb again on so deep a site.

**Why it is open.** No fix has been tried. At a273c0d1 the worst tablet got 752, which is 91% of the links held but 82% of those found. Its p99 was 5.5 s, and `admission` still broke.

[For a while it got 27%](late-beats-are-taken-for-returns.md). With that mended it gets 79% on this seed, and 58% on seed 7712, where it also breaks `admission` and `delay`. The root's beats still come seconds late on so deep a site, and a tablet that has none for 5 s takes itself for cut off.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out the choice of links.
