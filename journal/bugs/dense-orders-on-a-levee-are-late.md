# A levee of 200 with 21 orders a second is up to 47 s late after a return
- State: open
- Kind: promise
- Case: N85
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `test/open/links/dense-orders-on-a-levee-are-late.py`

A levee of 200 with 21 orders a second missed `delay`; its scenario was not kept, and the entry says "that does not show that it is gone".

At 89f110f the evidence was in 6aed9cbd; bugs/dense-orders-make-a-tablet-late.

**Rebuilt, it is worse than that.** The last quarter is off for 40 s under 150 packets/s, with 1 update in 7 urgent. A minute after its return it still lacks 8 to 11 s of the cut, a tablet that never left gets 13 to 20% of its rate, and the p99 is 36 to 47 s.
Those are one run before [the bound](../one-bound-on-the-backlog.md) and one after.

**Traced in part.** A tablet that has jumped for a passing reader gives its gap to the fetcher if a neighbour needs packets from between its two windows (`strandsNeighbour`), and all the others follow. The first tablet that the checker names gains 36% of its flow.

[Having the second window go back for those packets](../lost/second-window-goes-back.patch) gave 62%. On a levee of 30, three seeds gave 62%, and over 85% twice, where two give 23% and 35%. It is undone, since it broke two fault tests:

- `TestATabletThatPressesDoesNotStarveACurrentOneBehindIt`: a current tablet stood still for 10 s. The window went back only for one that said it was starved, and this one kept gaining later blocks. The patch now goes back once a neighbour's first block has stood still for a second, and passes that test and the levee's own.
- `TestUnderChurnAnSOSDoesNotWaitBehindTheStream`: a minute after the churn, a tablet still lacks 11.3 s of the cut, which breaks `admission` and `delay`. The patch still fails this, and why is not traced. In the samples read, the stranded neighbour was within a block of the live run.
  It fails too if the gap is given up only for a neighbour that has stood still for a second, or only where no reader waits for it. So `strandsNeighbour` may help there just by ending a refill early.

**Why it is open.** Even with that patch, for the first 20 s, missed orders that are fetched early take up to half of each link of the cut, since every tablet has an allowance of its own. They come again with the backlog. Tablets that relay the live stream unasked take more.
The post then nearly stops for the backlog, which breaks `delay`. These were tried on top of its first form, on the levee of 30, and none is kept, since each takes from what it was made for:

| option | `rate` | stale at the 95th percentile |
| --- | --- | --- |
| The patch alone | Kept on 2 seeds of 3 | 29 to 32 s |
| A burst of 2 s for early orders, and not 10 | 0 of 2 | 17 and 29 s |
| Only 16 old orders at a time are fetched early | 0 of 2 | 3 and 25 s |
| No relaying unasked | 2 of 2 | 22 and 35 s |
| The last two together | 3 of 3 | 19 to 25 s |

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out absences and the history that follows them.
