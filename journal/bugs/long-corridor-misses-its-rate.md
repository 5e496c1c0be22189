# Flat out, a long corridor can miss its rate
- State: open
- Kind: promise
- Case: seed 41
- Found by: a run on a new seed
- Test: `test/open/links/long-corridor-misses-its-rate.py`

**How it shows.** The links held have a cut of 825, and the checker finds 913. The worst tablet gets 595, and `admission` breaks too. Links still change 0.28 times a node and minute.

**Cause.** Not traced. Late swaps may dent the cut, and the post may be slow to climb again on so deep a site.

**Why it is open.** No fix has been tried. At a273c0d1 the worst tablet got 752, which is 91% of the links held but 82% of those found. Its p99 was 5.5 s, and `admission` still broke.

**It has become much worse.** At 51d6fc07 the worst tablet gets 244, or 27% of the cut found, with a p99 of 8.0 s. The links never settle: they change 4.0 times a node and minute, from the first acceptance on, and those held have a cut of 382.
[The rules for mass returns](../mass-returns.md) are the suspect, since they part tablets that are behind from current ones. That is by reading, and one run.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out the choice of links.
