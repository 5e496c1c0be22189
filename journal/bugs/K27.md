# Long loops of lossy links miss `rate` or `delay`
- State: open
- Kind: promise
- Case: K27
- Found by: the campaign
- Test: `test/open/links/lossy-loops-are-late-or-slow.py`, which runs the sites below, and `test/open/links/lossy-ring-misses-its-rate.py`

Every link of these sites loses a fifth of its frames. Each figure is from one run. The other sites of this case were cured by ending [searches](search-plans-past-the-cut.md) sooner, and by [discounting fades](fades-are-taken-for-a-shortfall.md).

| site | cut | share | p99 |
| --- | --- | --- | --- |
| `ring-lossy-1000-flat-out`, 26 nodes | 64 | **0.84** | 4.44 s |
| `ring-lossy-1002-flat-out`, 30 nodes | 64 | **0.83** | **5.07 s** |
| `ring-lossy-1002-at-80` | 64 | 0.97 | **5.05 s** |
| `ring-lossy-1002-photos-reboots` | 64 | 0.86 | **5.54 s** |
| `ring-lossy-7311`, 31 nodes | 64 | 0.85 | **6.04 s** |
| `ring-lossy-127170`, 33 nodes | 64 | **0.80** | **5.56 s** |
| `ring-lossy-115638`, 29 nodes | 64 | **0.82** | **5.08 s** |
| `chords-lossy-1001-tide-fades` | 247 | 0.85 | **6.31 s** |
| `ring-lossy-1000-tide-fades` | 64 | **0.44**, and 0.76 on average | Offers pile up at the post |

`ring-lossy-440002-photos-fades` misses `delay` too, and is 10 s stale.

`three-ways-that-fade` was a kept trial. Since [short messages may pass long ones](long-levee-is-late.md), or another change of that day, its own seed gets 78.8% of its cut, so it has moved unchanged to `test/open`. Seeds 1 to 12 passed 11 times both before and after.
Under load its window of 200 packets is full nearly all the time, and the post admits about 75 of 101. Three changes were tried, on its own seed and on seed 2, and none kept both promises on both. The pairs below are in no fixed order.

| change while links fade | share | p99 in seconds |
| --- | --- | --- |
| A window larger by about a block | 0.839, 0.845 | under 5, 5.21 |
| A plan raised to the bound while a queue stands | 0.829, 0.854 | 4.52, 4.70 |
| A plan raised by twice the post's slowing | 0.870, 0.822 | 5.17, 5.70 |

Earlier it kept every promise under 54 other seeds of 60. [One journal entry](../trials-that-passed-by-luck.md#three-ways-that-fade) has what was tried, and [another](../fades-and-the-plan.md) how little room a model leaves.

**Where the travel time leaves no room.** The post's neighbour on a ring of 26 can get 32 packets/s from the post. For 85% of 64 it needs 22.4 more, which must cross 25 links. I simulated only that: 25 queues in a row, with
the radio's losses and latency, in which a lost frame is known at once and sent again in the next slot, and no frame is spent on anything else.

| losses | packets/s | hops | median | p99 |
| --- | --- | --- | --- | --- |
| In runs of 8.4, as on `ring-lossy-1000-tide-fades` | 22.4 | 25 | 6.8 s | 9.4 s |
| The same | 12 | 25 | 3.5 s | 5.6 s |
| In runs of 5, as in `lossy-ring-misses-its-rate` | 22.4 | 25 | 4.3 s | 6.2 s |
| One by one, with half of 85% going each way | 27.2 | 25 | 2.2 s | 2.5 s |
| The same | 27.2 | 29 | 2.5 s | 2.9 s |

So under a steady full load, the two rings that fade cannot keep both promises by relaying in order. That is no proof for every conceivable schedule, nor for a load that rises and falls.
On the rings with single losses the way itself takes under 3 s, so nothing shows that they cannot be kept. Word of each loss, the witnesses' receipts and the mark take the other 2 s.

**What was tried.** With two other changes, slowing by up to 32% from a delay of 4 s took the ring at 80% to 4.9 s, and the rings that are flat out to 0.82 and 0.78. It was not kept.
With the plan fixed at the true cut, eight sites that fade got 0.68 to 0.85 flat out, and five of them were over 5 s late. So a better governor alone will not cure them.

Nor does any amount of slowing keep both promises on the rings with single losses. Flat out, the post slows by its full 12% all the time, so it admits 86% of the cut. Each cell is the range of three seeds. All rows but the first also
keep a search within the links' own rates once a queue stands.

| the most slowing, before and after 50 s | ring of 26, flat out | ring of 30, flat out | ring of 30 at 80% |
| --- | --- | --- | --- |
| 12% and 12%, as it is | 0.83 to 0.85, 4.4 to 4.7 s | 0.82 to 0.83, 5.0 to 5.1 s | 5.0 to 5.2 s |
| 12% and 12% | 0.83 to 0.84, 4.6 to 4.7 s | 0.82 to 0.83, 5.1 to 5.4 s | 4.9 to 5.3 s |
| 12% and 8% | 0.85 to 0.88, 4.9 to 5.0 s | 0.84 to 0.87, 5.5 to 5.7 s | 5.0 to 5.7 s |
| 25% and 8% | 0.85 to 0.86, 4.8 to 5.2 s | 0.80 to 0.83, 5.4 to 5.9 s | 5.4 to 6.1 s |
| 25% and 12% | 0.81 to 0.85, 4.5 to 4.7 s | 0.76 to 0.81, 5.0 to 5.1 s | 5.0 to 5.2 s |

Each point of share costs about 0.1 s, and none of these was kept. What is left to try is to shorten the time from a block's arrival at the post's neighbours to its mark reaching the far side.

`ring-lossy-441-photos-fades` misses `delay`, and `bridges-lossy-450002-storms-fades` misses `admission`. Both are kept with the other sites, and neither is traced.

**Flat out, with losses in runs of 8.** Of 16 drawn rings, lakes and other loops, two keep every promise. The median share is 0.72. The two worst are kept with the other sites: `ring-lossy-71004-fades` gets 0.35, and `lake-lossy-71004-fades` 0.44.

**Witnesses further round the ring** were tried again, up to 8 hops out. The four rings with single losses moved by under 0.2 s. With 12 hops and slowing by at most 9%, all kept `rate`, at 5.7 to 6.2 s.

**The ideal scheme** has [a figure for each site](../the-ideal-scheme.md#the-figures). On the rings with single losses it gets 0.90 at 1.7 to 2.2 s, and on the lake that fades 0.87 at 2.6 s. It misses too on the three rings of 40 packets/s whose losses come in runs.
[Having one link cover another's fade](../one-link-covers-a-fade.md) was built, and mended none of these sites.

**[The plan sinks less now](../late-or-short.md),** since a late block no longer counts as a shortfall. Of 80 harsh sites 65 keep every promise, where 58 did. The sites of this entry were not run again.
