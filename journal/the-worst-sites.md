# The worst sites

## The problem

Flat out, the usual drawn site gets 0.96 of its cut. Long loops get 0.84 to 0.93, and 0.3 to 0.9 where losses come in runs. I traced every symbol and the governor's state on them.
**The gain was small, and the goal of 0.98 is as far off as it was.** Shares are of the worst tablet's worst 20 s. One block is about a point of that, and any change moves one site by two.

## Where the points go

| site | share | mean | what lost most |
| --- | --- | --- | --- |
| A ring of 28, cut 64, 20% loss | 0.836 | 0.876 | The post slows by its full 12%, for delay. A hop takes 133 ms. By arithmetic, 38 of those are the frame, 45 the queue, and 44 the wait for word of losses. |
| A lake, 20% loss | 0.897 | 0.916 | Late symbols are asked for and read as a shortfall, so the plan stays at 0.95. The post then slows by 4% for queues. |
| A lake, 20% loss in runs of 8 | 0.719 | 0.776 | The plan swings from 0.85 to 1.09 of the cut. A quarter of what the post's narrow links carry is past their quotas. |
| Bridges, 80 ms a hop | 0.919 | 0.965 | Rounding leaves blocks a symbol short, and the repair takes up to a second. |

Frames without data take at most 3% of those cuts' links, and mostly idle time. A low plan buys nothing: it raises every quota, so the links and their queues are as full as at the right one.

## What was kept

- **A climb back to the last answer starts no search.** [That had cost a far lake nine points](bugs/far-loop-searches-again-in-the-judged-time.md).
- Where links fade, **only a gap in every block is a shortfall.** Under the cut, the worst node of a fading lake needed no repair for about half of its blocks.
- There, a search waits longer for the far side, queues do not stop a climb, and a link that keeps up does not put off a planned symbol.

| all together, one run each | before | after |
| --- | --- | --- |
| Six rings and rings in a row, 20% loss in runs of 8: share, and the worst | 0.714, 0.360 | 0.738, 0.540 |
| Their mean rate | 0.774 | 0.812 |
| How many keep every promise; the worst p99 | 1; 5.9 s | 0; 6.5 s |
| `three-ways-that-fade`, ten seeds | 0.898, all pass | 0.893, all pass |

Most of that is one ring that no longer sticks at one side's rate. I chose the rules on these sites, and did not measure each alone. The trial has no more margin than it had.

## What lost

The first table is 120 drawn sites, and 60 with fades or 40 ms of jitter. [One patch](lost/planned-symbols.patch) has the first row's classes of symbol, and the gaps.

| change | drawn: kept, share, p99 | poor: kept, share |
| --- | --- | --- |
| On every link, planned symbols are counted apart, an overrun waits only for twice the link's queue, and a large request is withdrawn while older blocks flow | 119, 0.958, 1.94 s | 45, 0.875 |
| None | 119, 0.956, 1.97 s | 41, 0.871 |
| A planned symbol that comes up to 0.4 s after its block is whole excuses the repairs | 119, 0.957, 1.98 s | 46, 0.876 |
| Both | 119, 0.956, 1.97 s | 45, 0.877 |
| And the post clears a queue in 40 s, not 16 | 116, 0.954, 2.43 s | 44, 0.874 |

Without the withdrawal, two far lakes stuck at 0.80 and 0.88. One showed a steady shortfall of 5% well under its cut, and I did not find why. With it and a longer wait, the trial that fades passed 8 seeds of 14, against 14.

| change | result |
| --- | --- |
| An idle link sends spare mixtures past its quota, to pool the queues of a cut | 0.883 fell to 0.878 on six hard sites. A slow link hears too late that the block is whole, so the spare symbols are only waste. |
| Queues that loss explains do not slow the post | Half a point on 18 lossy sites, for 0.07 s. It lost on far ones. |
| A window of 0.4 s more | 0.786 rose to 0.815 on 24 sites with long fades, and their worst p99 from 5.6 to 7.2 s |
| The plan fixed at the true cut, with a wider window and those excused queues | Eight sites that fade got 0.887 and kept every promise, against 0.847 and three |

The last row is what is left to gain. A node's view of four hops shows most of these cuts, and could give the plan if its rates were good to 1%.
