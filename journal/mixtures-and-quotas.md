# The default scheduler: plain packets where there is room, mixtures where there is not

## The problem

The [prototypes](prototypes.md) left two schedulers. Classes wasted nothing and got 25 to 80% of a cut made of far-apart links.
Coding got 94% or more everywhere and wasted half its frames where links had room. Neither had met loss or an unknown link rate.
In the product, [classes](classes-scheduler.md) got 0.78 on `bridges`, 0.49 on `tight` and 0.35 on `levee`.

## Designs that I worked through and did not build

| design | why not |
| --- | --- |
| A sliding window with no blocks | It needs no quotas, since an overshoot is never wasted. But a node decodes only when every cut upstream has emptied its queue at once. With 50 cuts in series at 97% load, I estimated 2.6 s more delay. Blocks make all cuts close at the same packet. |
| Pivots as packet names, so that a receiver can ask for exactly what it lacks | Mixtures in general position all have the pivots 0 to r-1, so the names say no more than the rank does. |
| One switch for the whole mesh, plain or coded | One straggler would make 800 tablets flood, and each try at going back would stall them all. |

What I built is one linear algebra for both. A plain packet is a row like any other, a link with room forwards rows as they are,
and a receiver [rests](resting-links.md) the links that it does not need.

## What was tried

Figures are the mean share of the cut, flat out, one seed each. `levee` has 200 nodes. `tight`, `bridges`, `grid` and `mixed` are
versions of 60 to 200 nodes unless a size is given. A change of half a point means nothing.

The first build, with the prototype's rules and the pace fixed from outside, carried 0.96 on all five. So loss and learnt rates
cost little. Everything after that was about the last two points, and about staying there.

| change | result | kept |
| --- | --- | --- |
| Refund a useless symbol, as the prototype did | At a fixed 308 packets/s, `levee` fell into a state with 9.6% late symbols and 6 s of delay, and stayed there. Without refunds: 0.8% and 3 s. | No refunds |
| Credits bind repairs too, and outweigh a second of stream | `grid` 0.97 to 1.00 and `mixed` 0.96 to 1.00, but `levee` 0.97 to 0.90 | Only when *firm* |
| Firm credits: binding only when every useful neighbour holds the whole block | `grid` 0.99, `mixed` 1.00, `levee` 0.97 | Yes |
| Give the last credits to full neighbours | `levee` only 0.90-0.93. All four lanes then send the last dimension. | No |
| No soft credits at all | `tight` 0.97 to 0.98, but `bridges` 0.98 to 0.96 and `levee` 0.97 to 0.95 | Off only where a node's links have no room to spare |
| Do not count symbols sent ahead of pace against the quota | `tight` 0.84 | No |
| Pass on late dimensions only near a block's end | `levee` 0.77 | No |
| Never pass on late dimensions | `levee` 0.64 in its worst 20 s, `tight` 0.78 | No |
| Pass them on from the block's start | `levee` the same, `tight` 0.94 | No |
| Repair after 400 ms, not 250 | `mixed` 0.97 to 0.99, `levee` 0.96 to 0.88 | No |
| Repair after 130 ms, or 180 where the peer's links are full, with quotas for 99% and a lag target of 0.97 s | Worst 20 s at 800 nodes, over two seeds: `tight` 0.94 to 0.95 against 0.96, `levee` 0.95 against 0.94 to 0.95. `bridges` 0.94 on one seed, against 0.95. | No |
| Quotas for 97.5% of a link, not 99 | `levee` 0.90, `bridges` 0.97 | No |

A credit is a promise that another link will bring the rest. At a node's own cut that is true. Just behind a far cut it is not,
because the other neighbours are waiting for this very link. That is why one strictness could not suit both.

## The standing backlog

This cost the most time. After any overshoot, `bridges` at 800 nodes ran at 0.83 and `tight` at 0.86, with the lag steady and the
post still slowing. A quota is a link's rate over the pace, so a lower pace makes quotas *larger*. Links stayed full of redundant
symbols, and the backlog drained at the 1% that quotas leave over.

| cure | result |
| --- | --- |
| Shrink a quota by up to 10% once its link is 0.4 s or 0.8 s behind, as the prototype did | Each cut keeps that much, so three cuts hold over a second. This gave the 0.83. |
| *Haste*: a late link shrinks its quota step by step, and backs off at each repair | `bridges` 0.89 to 0.97, but `tight` 0.98 to 0.93-0.95, where links are late with no room to find. At 800 nodes: 0.93 and 0.86. It is in the history, at 7b8148e. |
| Haste that may go negative, to make overload graceful | `tight` 0.95, `levee` 0.95 |
| The post publishes the pace that it *plans* for, and drains by admitting less than that | `bridges` 0.96 and `tight` 0.96 in their worst 20 s at 800 nodes. No state on links. |

I had treated it as a fault of the links for three rounds. It was a fault of the signal: one number was both the quotas' divisor
and the controller's lever. See [admission](admission.md).

## Wrong guesses

- The first closed-loop runs gave 0.56 on `tight` and 0.66 on `levee`, and I suspected the scheduler. A fixed pace showed that it
  was sound. Answers come 64 at a time behind a narrow cut, and the post's 150 ms waiting room ran empty between them.
- I expected a longer lag target to buy rate. On `levee`, 1.25 s in place of 0.9 lost six points, since stalls then trigger
  repairs that are not needed.

## Past the cut

The post must overshoot to find the cut, and an overshoot of 1% lost 3 to 6%. I held the plan at a share of the cut, and admitted whatever
kept a backlog. Figures are the mean share carried, and are good to about two points.

| change | plan | `levee`, 120 nodes | `tight`, 48 | `bridges`, 84 |
| --- | --- | --- | --- | --- |
| None | 1.01 | 0.94 | 0.95 | 0.97 |
| None | 1.10 | 0.93 | 0.92 | 0.96 |
| A repair's share is rounded at random, not up | 1.10 | 0.93 | 0.92 | 0.96 to 1.00 |
| And quotas never add up to less than the receiver's own links can bring | 1.10 | | 0.95 to 0.97 | |

Four links that each round a quarter up send four symbols for one. Random rounding costs a second round a third of the time, which took `levee`
from 0.95 to 0.89, so only a link with a backlog does it, and only in the first round.

`levee` was worse than that table shows. Four seconds at 8% over the cut left a lag of 5 s, and the post then swung for a minute. I blamed the rule for
late dimensions, and gathering them before passing them on changed nothing. A trace of one block showed the cause. Each cut passed on
93% of *what it had got*, so the rank fell from 58 to 53 to 49 to 43 along the strip, and every cut needed a repair of its own. A link now plans for no more than
its own node's intake, plus what clears its backlog. The same overshoot leaves 1.7 s.

| other change | result | kept |
| --- | --- | --- |
| A one-way narrow link keeps its last symbol until the block is whole | `levee` 0.64: each cut waits for all four lanes | No |
| Or until a narrow link has brought its own last, and it does not run ahead of its node | `levee` at 0.99 of the cut: lag 463 to 356 packets, and 0.8 points on the mean | Yes |
| A late dimension that came second-hand waits 60 ms | No difference | No |
| Two-way links wait longer before a repair, and one-way links less | `tight` 0.81 to 0.88 on one seed of three. The post's links are one-way, and its needless repairs are what hurts. | No |
| Each link's wait rises with its repairs, up to 500 ms | `tight` up to 0.98, but `bridges` 0.93 to 0.95 | 130 to 220 ms, worth half a point |
| Quotas for all of a link, since a queue now raises the plan | Half a point on the mean of `bridges` | Yes |

## What is left

- The worst 20 s is two to three points under the mean of 0.985. A prefix moves 64 packets at a time, and a repair holds it for 0.2 to 0.6 s. With the
  pace fixed by hand at 0.98 of the cut, the worst 20 s was 0.96 to 0.97, so a better controller has about a point left to find. `bridges` is the closest to
  the line, at 0.95 to 0.97 over seeds. Blocks of 32 would halve the step but double the rounding error, and I did not try them.
- A member that forges mixtures cannot be traced, only revoked.

The field arithmetic is klauspost/reedsolomon's, which has vector code for amd64 and arm64. Taking in one full-size mixture and
making another costs 3.2 µs with it on an EPYC (`BenchmarkRelay`), and 1.5 µs with our own loop for processors that have GFNI.
