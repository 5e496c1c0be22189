# A search that overshoots leaves far sites, storms and a fallen cut over 5 s late
- State: fixed
- Kind: promise
- Case: K27
- Found by: the campaign
- Test: `TestASearchEndsThoughEveryStormIsShort`, `TestAPeakThatReadHighDoesNotSetThePlan`, `TestAStallDoesNotEndASearch` and `TestThePostDoesNotSlowForTheLengthOfTheWay` in `internal/protocol/admit`, and the kept trials `storms-over-far-bridges` and `three-ways-that-fade`

Three sites missed `delay`, and two of them `admission`. I printed the governor's state once a second, and found one cause: links were planning for 8 to 17% more than the cut.
Every block then falls short, and its repairs wait up to 2.5 s behind newer blocks. The 12% by which the post slows for a queue did no more than cancel the excess.

| site | why the plan stayed high | p99 before | after |
| --- | --- | --- | --- |
| Far bridges with storms | Each storm ended before the search did, so the next began it again. | 5.89 s | 4.63 s |
| A ladder whose cut falls to 39 | The search ended at 1.03 times a peak of 43. Past 43.5 the cut's one link thins, and blocks are read whole. | 5.00 s | 2.81 s |
| `levee-800` | With a round trip of 7.6 s the search lasted 49 s, and left 3.5 s queued. | 7.37 s | 4.66 s |

Three more seeds of the first two gave 5.4 to 5.8 s and 4.0 to 6.4 s before, and give 2.8 to 4.3 s and 2.8 to 3.4 s now. [It also missed another way](fallen-cut-leaves-too-much.md).

**Fix.** The plan times the share of it that quotas met was within 3% of the cut on all three sites, where the peak was up to 10% high. That now bounds a search's answer. From 30 s after a change, a gross shortfall
ends the search at once. A shortfall also keeps an empty queue from starting a new one. And the post no longer slows for the travel time itself, which would have cost the levee 5%.

**What failed,** on those six runs:

| change | kept of 6 |
| --- | --- |
| Less patience for repairs while the delay is long, with or without slowing by up to 32% (both on top of counting only repairs that recur) | 1 |
| Slowing by the shortfall too, and counting the plateau across storms | 1 |
| Small steps once a search has seen a shortfall, and clearing the queue before the minute is up | 2 to 4 |

Closing the window at less delay made a levee of 200 swing, from 4.2 s to 6.1 s. My first rule also ended a search in the middle of a stall, at 8 packets/s on a ring of 64. Asking for a plateau first lost three of the six again.
So only a peak that has lately fallen must stand still first.

**Cost.** The ladder gets 0.92 of its cut, from 0.94. Forty sites flat out (0.960 before, 0.959 after), 20 at 80% and 40 uneven days kept every promise, as before.

**It was undone once.** On real shaped links it [held a site at 40 after they had risen to 400](faster-links-stay-slow.md), in nearly every run. The link meter had been relying on the overshoot to learn of a higher rate.
The fault was the meter's, so that was mended, and this fix was put back unchanged. Just before, `levee-800` had a share of 0.899 and a p99 of 6.80 s. Just after, it had 0.909 and 4.66 s.
