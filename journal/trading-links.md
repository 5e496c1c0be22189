# Trading links

**This is not in the product.** It is kept as [a patch](lost/trading-links.patch), which what follows describes. On dense sites of 800 it lowered the cut held by 11%, and long tests failed with it.
[A change for loops that fade](lost/the-worst-sites.patch) was left out too, since it broke `delay` in a kept return.

After [raising the weakest cut](raising-the-weakest-cut.md), a corridor of 150 tablets that lose 0.15 of their frames in runs of 5 held a cut of 734, where the checker found 860. Long corridors and crews were as far short.

## Causes

1. **Swaps stall.** For each poor site we listed every single swap across its cut, knowing the whole site. Mostly the best gained under a tenth, and the checker needed a chain of them.
   A swap leaves two tablets with three links, which is a cut of about 1,000, so nothing wider can be bought.
2. **Lossy links were mismeasured for good.** A link's rate was taken at 2 s, and kept until it moved by 15%. With real packets, the rates in use after 30 s ran from 0.93 to 1.12 of the truth (tenth to ninetieth percentile).
   The meter itself was by then within 2%.
3. **Gaps between crews were priced with the rim joined up.** In a trace, a gateway took 826 to be left where 229 was. The view as it stood was nearly always right about slow links.

## Method

The fluid rig of the earlier entry, with the errors in rates and lags that the real run showed. *Lossy* is that corridor, and *long* is 200 tablets on 8 km by 300 m with a reach of 600 m.
Figures are the mean cut held at about 60 s, on six to eight seeds that we tuned on. Runs diverge after any change, so 25 means little. We compare cuts and not shares, because the checker starts from the links held, and finds more as they improve.

## Loosening the swaps failed

| Each with the rows above it, but for the last two | Lossy | Long |
| --- | --- | --- |
| Before | 839 | 957 |
| Rates followed to 3%, and averaged over both directions | 841 | 983 |
| Six hops of view, and bids for cuts that pass none of a node's own links | 855 | 965 |
| The third row, with margins of 3% and a third of the charge for lost rate | 847 | 985 |
| The third row, with half of a lost link credited at first, fading as in annealing | 840 | 963 |

We had guessed that the view was too short. It was the move that was too small.

## Trades

[The design page](../docs/design/links.md) has the rules. A node has about 300 trades to choose from, and each would take two max-flows to check. So it weighs them all against a few known cuts,
checks only the leader, and adds any cut that this shows. The twelfth power in the strain was our first guess, and no other was tried.

| Step, with six hops of view | Lossy | Long |
| --- | --- | --- |
| Two bidders in reach may go ahead, as for swaps. The two let go find each other by themselves. | 764 | 917 |
| Only one may | 768 | 1,017 |
| And it holds the others up for 1.5 s more | 846 | 1,024 |
| The one let go is told whom to call, and opening links show in the maps | 885 | 1,103 |
| The same without the 1.5 s, which had only hidden the false gaps | **897** | **1,124** |

| Variation | Lossy | Long | Taken |
| --- | --- | --- | --- |
| Four hops of view | 865 | 1,126 | No |
| Five | 893 | 1,114 | Yes |
| Five, with swaps for lags kept, and cuts well under the stream not believed | 908 | 1,110 | Yes |
| Five, with swaps first everywhere | 875 | 1,070 | No |
| Five, naming the peer without first showing the bid | 836 | 652 | No. Bidders seem to have waited for each other for ever. |

Those rows read the rate between the two let go straight from one of them, and averaged both directions' measures. With real messages and one direction, lossy fell to 851, with 1.2 link changes a node and minute:
each refined measure counted as a change of the site, and cleared the tolls. Not counting those of a link's first 20 s gave 883. Averaging the directions then added 4, and the mean of both ends' records in place of the lower lost 23, so neither was taken.

## Crews

| 300 tablets, twelve seeds | Cut | Share, mean and worst |
| --- | --- | --- |
| Before | 524 | 0.88, 0.67 |
| Trades | 543 | 0.91, 0.65 |
| A cut of slow links alone is priced as seen, if it carries 0.7 of the stream | 555 | 0.93, 0.76 |
| The same at 0.4, with trades believing no cut under the stream | 572 | 0.95, 0.74 |

The second half of the last row was not kept, since lossy corridors got 864 with it. A gap whose few gateways are out of each other's view still ends in a tug of war.

## With no signal

| One site of 16 scattered tablets, 32 seeds | Cut, of 992 found | Changes a node and minute |
| --- | --- | --- |
| No trades | 918 | 0.2 |
| Trades between tried pairs only | 917 | 0.2 |
| Guessing the first new link's rate, and taking an untried second as none | 887 | 1.2 |
| Guessing both | 951 | 0.3 |
| Guessing both, only while the post holds back | 948 | 1.2 |

We took the last, so that an idle LAN makes no trades on guesses. It is less calm. On sites of 60 to 80 it took corridors from 1,011 to 1,065 and crews from 602 to 631, but even ones from 827 to 804.

## Real packets

Single runs of 85 to 90 s, flat out. Only the first row's site was tuned on, and the crews' seed in the fluid. Each cell is before, and then after.

| Site, and seed | Cut held | Cut found | Worst tablet | Share |
| --- | --- | --- | --- | --- |
| Lossy; 3 | 734, 889 | 860, 904 | 662, 736 | 0.77, 0.81 |
| Lossy; 101 | 856, 913 | 898, 913 | 781, 787 | 0.87, 0.86 |
| Lossy, with noisy signals and scans; 102 | 916, 969 | 943, 969 | 752, 794 | 0.80, 0.82 |
| Lossy; 103 | 790, 789 | 790, 789 | 758, **717** | 0.96, 0.91 |
| Long; 101 | 1,020, 1,164 | 1,119, 1,164 | 944, 1,110 | 0.84, 0.95 |
| Long, with noisy signals and scans; 102 | 1,058, 1,156 | 1,072, 1,188 | 925, 1,050 | 0.86, 0.88 |
| Crews, 300; 101 | 522, 613 | 640, 640 | 435, 541 | 0.68, 0.85 |
| Corridor of 24 km, 600; 41 | 828, 871 | 913, 1,030 | 563, **495** | 0.62, 0.48 |

In all but the last the links are now within 5% of the best found, and the rest is lost in their use. The sixth row newly broke `delay`, with a p99 of 5.5 s.
In the last the post's pace collapsed, both before and after, and `admission` and `delay` newly broke. Four rows had 0.16 to 0.34 link changes a node and minute after the first minute, where two had over 0.1 before.

Sending the heir in every beat, which is one byte, broke the kept trials `7742949` and `930043-seed-801`. It is now sent only when there is one. They are as marginal as before.

## Churn

Trades go one at a time, which is too slow when 5% of pairs change each second. On a long corridor of 150 the mean cut fell from 517 to 422, and a fluid queue grew from 0.8 s to 2.9.
So a node that has just lost a link only swaps. That gives 479 to 504, and 0.9 to 1.5 s, which is still a little worse. On a valley of 200 the cut was 564 before and 565 after.

When a quarter of a valley goes off at once, it was in parts for 2 s on four seeds of four, and wide again after 3 to 4 s. That is a scan to miss the peer, the silence that proves it gone, and half a second to connect.
No node knows who will leave together, and we left it.
