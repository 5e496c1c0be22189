# Learnt quotas

What this entry calls *worth* is now usefulness, and *news* is a gain that is new to the peer. A *wave* is the part of a block that comes by one path.
[Where the last points go](lumpy-delivery.md) has the rules that have since been dropped.

## The problem

The first coded scheduler kept every promise on 27 of the 40 sites of `any_site.py` (seed 1: median share 0.92, worst 0.47, 1.66 frames a delivery).
Every ring and lake got about half of its cut. A block passes a node of a loop in two waves, a lap apart. Credits, sole suppliers and repair timers all
read "my peer still lacks it" as "I must send it", so the near side carried everything.

Two studies had each solved half. One put off symbols past a quota, and was safe but sent 3.1 frames a delivery. The other learnt which symbols help, and sent
1.26, but needed an oracle for the pace. Neither had history, plain packets or a defence against forgery.

## Options that I reasoned about and did not build

| option | why not |
| --- | --- |
| No coding: each link learns a lasting preference among residue classes of packet numbers | It would make signatures, forgery and CPU easy. But two far-apart links that both carry a class never see a duplicate, so only a price passed back from where the waves meet can part them. That is a spanning tree for each class. |
| A sliding window in place of blocks | No rounding and no 64-packet steps. But a node that holds a share s of the dimensions widens the band by k/s - k each time it mixes k rows, so coefficients grow without bound along a thinned path. |
| A null-space vector in each report, for exact knowledge of what the peer lacks | It is a round trip old. Waiting for it at each hop doubles the delay, so a learnt guess is needed anyway. |
| Phantom dimensions with no payload, to measure the surplus of each cut exactly | It costs their share of frames on every link, and the minimum over 800 nodes would measure the scheduler's own thinning. |
| Serving the block with the least sent, with a soft penalty and no quota | The waste is a lap of the service rate for each block. For 2% the penalty must span 25 laps. A loop needs a sharp knee at the right quota. |

## What was built

1. Each gain earns every other link part of a symbol: its source's *worth* (learnt from acks, one number for each pair of ports) times a weight that fits the news to the quota.
2. The receiver asks for a block that stands still, splitting its lack by rate.
3. One priority orders everything: the block's index, plus a delay for a symbol past its quota. There is no repair timer.

With an oracle that admitted 0.97 of the cut and planned 0.985, the first run kept 40 of 40 at 1.20 frames. The rest of the work was on the governor (steering-by-shortfall.md).

## Steps, each measured alone

Mean of the worst 20 s share, with the oracle, on seed 1 unless told.

| change | before | after | note |
| --- | --- | --- | --- |
| No exempt symbol past a quota | 0.9445 | 0.9481 | The study's exemption let every request through, so the post's links ran 3% over and kept a queue of 1.2 s. |
| Delay grows with the link's overrun, and not only with the peer's lack | 0.893 | 0.924 | On 20 hard sites at a plan of 1.03. Every link of a cut was repairing the whole gap: 16% extra on a lake. No change at a plan of 0.995. |
| Forget worths when the pace leaps | 13 of 23 | 17 of 23 | Transient scenarios kept. A lake that had learnt at light load took 2.3 s to use its second lane. I first blamed the governor, and rewrote it twice. |
| Worth may rise to 2, not 1.2 | 0.914 | 0.935 | 26 far and lossy sites, real governor. One burst of waste had cut a lane to nothing. |
| Lane or wider, in place of a ratio to the eighth power | 0.935 | 0.927 to 0.931 | Within noise, and simpler. The power made a 6% error in an idle direction's rate a weight of 0.39 against 0.62, and the late wave went uncovered. |
| Learning steps halved | 0.53 s | 0.47 s | p99 of the hundred farthest tablets on `steady`. It cost churn 1.8 points, until a requested symbol was made to count four times. |
| A least worth of 0.015 while the post holds back | 0.947 | 0.950 | Worst 0.84 to 0.89. A link at 0 is never ahead, so is never asked. With no such pressure it would cost 2% in frames. |
| Pass over a link that brings nothing when asked | | | A dead neighbour's last rank kept it a share of the oldest block, and the node delivered nothing until the link was let go. |

## Rules removed in turn, with the oracle

Seeds 2 and 3, 80 sites, admitting 0.98 and planning 0.995.

| without | kept | mean | worst | verdict |
| --- | --- | --- | --- | --- |
| nothing | 79 | 0.9545 | 0.88 | |
| "I outrank the peer" as a context | 79 | 0.9547 | 0.89 | Deleted. The port alone tells waves apart. Three contexts without the port gave 0.938 on seed 1. |
| A rise in proportion to the worth | 79 | 0.9542 | 0.88 | Deleted |
| A least worth at all times | 79 | 0.9541 | 0.88 | Deleted |
| An unasked symbol cancels requests | 78 | 0.9420 | 0.85 | Kept |
| A supply counts for no more than its own link's part | 78 | 0.9435 | 0.44 | Kept |
| The rest of the quota falls due when the block is whole | 80 | 0.9516 | 0.90 | Kept |
| A last symbol for news that came after the quota | 80 | 0.9508 | 0.86 | Kept |
| Passing on one for one from a weight of 0.9 | 77 | 0.9356 | 0.44 | Kept |
| Running ahead | 78 | 0.9409 | 0.43 | Kept |
| Lanes first (seed 1) | 36 of 40 | 0.9099 | 0.43 | Kept |
| Plain packets | 79 | 0.9541 | 0.88 | Kept: they are for delay at lighter loads |

The same again with the finished governor in the loop, on 40 fresh sites (seed 21) and 13 leaps and falls of load or cut. A mean moves by about 0.003 with any change at all, so only larger differences count.

| without | sites kept | mean share | worst | median p99 | also |
| --- | --- | --- | --- | --- | --- |
| nothing | 40 | 0.955 | 0.88 | 1.81 s | 1.18 frames per delivery; 12 of 13 leaps and falls |
| Lanes first | 37 | 0.940 | 0.74 | 1.92 s | |
| Patience for what the peer lacks | 38 | 0.945 | 0.80 | 1.93 s | |
| Telling a small gap from a wave that is still coming | 38 | 0.947 | 0.79 | 1.65 s | |
| Passing on one for one | 40 | 0.949 | 0.88 | 1.76 s | |
| Running ahead | 40 | 0.955 | 0.86 | 1.96 s | Worst p99 5.0 s against 3.7 s |
| Learning what is news | 40 | 0.959 | 0.91 | 1.80 s | 1.28 frames, and 7% wasted against 3%. It is there for air time, and may cost a little rate |
| Patience for an overrun | 40 | 0.957 | 0.88 | 1.75 s | 18 against 19 of 22 leaps and falls |
| Forgetting at a leap | 40 | 0.957 | 0.90 | 1.72 s | 10 of 13, the worst at 0.40 |

## The last symbol, twice

A path of 400 packets/s links with 30% loss kept its rate but sat at a p99 of 4.9 to 5.3 s, and broke the promise on three seeds of five. A block decodes only when its last symbol arrives, and nothing follows that symbol to cover
its loss, so every hop paid a round trip for three blocks in ten. Hedging (below) had failed because it spent idle slots on every link and every symbol. This rule is narrow: only the last symbol, only over 15% loss, and only on a link that
carries most of the block, where one more frame is under 2% of its work.

| last symbols doubled | share, five seeds | p99 |
| --- | --- | --- |
| 0 | 0.87 to 0.93 | 4.9 to 5.3 s |
| 1 | 0.914 to 0.927 | 3.9 to 4.2 s |
| 2 | 0.90 | 4.0 s |
| 4 | 0.885 | |

## Equal ranks of different things

A rank says how much a node holds, and not what. On one campaign seed in 20,000 the post died with 52 packets of a block made and 16 accepted. Every node came to hold 49 dimensions, so none asked another, but one node's were not
those of its neighbours and did not decode the 16. A live post ends that by finishing the block. So with the post silent, a node whose rows should reach a neighbour's prefix, and do not, drops them and takes the block from one neighbour.

## What failed

- **Really waiting** before a symbol past its quota, and not only giving it low priority. It keeps the shortfall honest while links idle. But it gained nothing once the shortfall counted only
  gaps of 12 or less (26 against 29 of 30 kept), and it stalls a leap.
- **Hedging against loss** (lost/hedging.patch): an idle link sent one more mixture when it expected to lose one in flight. It cost 1.2 points on slow, far and lossy sites, where it took the idle slots
  that repairs need, and tripled the waste on a lake. On a path with 30% loss it moved p99 by less than the noise. I had assumed that data set that p99. Most of it was the mark's trip.
- **More requests in a report** (27 in place of 7) ended a catch-up on a far radio a second sooner, with more waste and larger steps.

## What is left

- The worst 20 s is two to three points under the mean of 0.98. A block is read all at once, and a repair moves it by a round trip or two. Even the oracle's median is 0.96.
- On `steady` the median tablet at the far end is 0.375 s behind, of which the floor is 0.19 s and acceptance 0.09 s. So a p99 of 0.4 s needs more marks a second, which cost flash.
