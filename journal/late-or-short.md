# Late or short

## The problem

On harsh radios, 21 of 80 drawn sites missed a promise, and all but one of those had loops or lanes. One site of steady, lossy links got 84.8% of its cut in its worst 20 s. Everything here is simulated, and flat out.

The governor finds the cut by the *shortfall*: the repairs that blocks need. But a fade on one way makes another way repair a block too. The plan then fell, which raised every quota, so links were no emptier and the window was smaller.
Two rules had been put against that. One excused a shortfall on links that fade. The other let the plan jump towards 1.3 times the peak when queues stood and no shortfall showed. Together they swung a lake's plan between 242 and 319, on a cut of 268.

## The method

One site's share moves by 0.03 with any change. So each site was run twice on one seed, once with a random half of the rules and once with the other half, and a regression gave each rule's effect.
The sites were rings, roads, joined loops, lakes and levees on five harsh radios. *Share* is the worst tablet's worst 20 s, in points.

| rule, in 200 pairs of runs | share, ± 0.4 | p99, ± 1.4% | kept |
| --- | --- | --- | --- |
| A repair counts only once every way has gone on to a later block | +1.0 | +1% | Yes |
| A relay on a chain takes its supplier's quota, and one symbol more | +0.3 | −1% | No: see below. |
| A full link is not asked for a large gap that is late | +0.3 | −1% | No: fewer sites kept their promises. |
| A relay passes on three symbols past its quota at once | −0.3 | +2% | No |
| A report rides on every frame | −0.3 | +2% | No |
| The post slows half as much | +1.0 | +12% | In another form, below |
| The window is sized by the plan and a long average of the trip | −0.1 | 0% | No |
| It closes half as sharply | −0.2 | +1% | No |
| Runs of up to 150 lost frames count as loss | +0.1 | 0% | No |

| on top of the first two, in 200 more pairs | share, ± 0.3 | p99, ± 1.4% | kept |
| --- | --- | --- | --- |
| No shortfall is excused | −0.3 | −10% | Yes |
| The plan does not jump | +0.4 | −6% | Yes. It climbs at the usual speed there, even with the window full. |
| On a still site, a collapse must last 3 s to start a search | +0.3 | −2% | Yes |
| The window has room for news that is late | +0.5 | +2% | Only where links fade |
| Queues slow the post half as much | +0.8 | +9% | Only past 0.8 s, since steady sites paid the delay and gained nothing |
| Readers' delay slows it 0.7 s sooner | +0.2 | −3% | By 0.3 s, since far sites lost two points |
| The window is 0.4 s wider | +0.4 | +3% | No |
| The plan does not fall to the peak at a gross shortfall | −0.2 | +2% | No |
| The loss meter starts afresh less readily | 0.0 | +2% | No |
| Requests past the quota wait 1.4 times as long | −0.5 | +3% | No |
| No nacks while the post holds back | +0.4 | 0% | No: within the error |

A point of share costs about 10% of p99 along the usual trade. The first rule and the two deletions are what moved off that line.
[An earlier try](one-link-covers-a-fade.md#refusing-to-cover) had the same test for lateness, but also refused the repairs and kept both old rules, and so showed no gain.

[The relay's rule](lost/a-relay-takes-its-suppliers-quota.patch) gave 0.8 of a point in a later 93 pairs. But it moved the timing of every site with a node of two links, and one kept trial and one test then failed for causes of their own.
In `1157425104234217587` a returning tablet was left two or three links of four for 40 s. In `TestASliceOfTabletsThatKeepFreezingHoldsNobodyBack` a dip left a search at 1.3 times what its own window let through, with queues and no shortfall.
`TestASpeakerThatForgesIsShunnedAndNamedAndItsCrowdHearsAnother` failed likewise while every site had room for late news. **None of those three causes is mended,** so each passes by its timing.

Two kept trials failed for causes that are mended: [a backlog that a jump left](bugs/jumped-backlog-is-taken-for-old-history.md), and the time lost in turning to a gap, which that entry has too.

## A plan just past the cut

The three lossy ways have one way of 16 links, fed from both ends. At a plan of 106 on a cut of 105.6, the two ends' symbols added up to 63 in about half of the blocks.
Nobody can tell that until one half has gone the whole way, and the repair must then come back to the middle. So the middle tablet had a block after 1.4 s or after 3 s, and its worst 20 s began with one and ended with the other.

| plan, on the site's own seed | admitted | the middle tablet has a block after | share | p99 |
| --- | --- | --- | --- | --- |
| 106.2, as it was | 101.2 | 2.24 ± 0.36 s | 0.848 | 3.5 s |
| 107, with the rules above and the relay's | 101.4 | 2.43 ± 0.39 s | 0.879 | 3.9 s |
| 105 | 101.2 | 1.58 ± 0.27 s | 0.909 | 3.1 s |
| 103 | 99.2 | 1.36 ± 0.15 s | 0.909 | 3.0 s |

I had first blamed the relays' rounding. Mending that only let the governor climb until the same shortfall showed.
The plan could go 5% past what one tablet's links bring, to allow for error in their rates. But quotas come from those same rates, so past their sum they are short for sure. **While a queue stands, the plan now stays within it.**
On 56 pairs of steady sites that took 5% off p99, for 0.2 of a point. On links that fade it cost 0.8, since the least of many noisy sums is too low, so there it does not apply.
Leaving a further symbol to spare cost a point of the mean, and gained nothing.

## Result

| 80 harsh sites, on two seeds not tuned on | keep every promise | share: mean, worst | usual p99 |
| --- | --- | --- | --- |
| Before | 58 | 0.871, 0.48 | 3.26 s |
| With the relay's rule, and room for late news on every site | 64 | 0.876, 0.41 | 3.11 s |
| **As kept** | 65 | 0.876, 0.39 | 3.05 s |

A count of 80 moves by about five by chance, so the regressions are the better evidence. The worst site got worse.

| on one new seed each | before | after |
| --- | --- | --- |
| 40 steady sites: kept, median share, median p99 | 39, 0.964, 2.10 s | 39, 0.961, 2.08 s |
| 40 uneven days: kept, median lateness | 39, 0.99 s | 40, 0.99 s |
| A bad hour for 80 tablets: stale at the 95th percentile | 48.9 s | 52.0 s |

## Where the rest goes

On 40 steady sites the worst tablet's mean is 0.976 of the cut, and its worst 20 s is 0.954. So half of the gap is what the post does not admit, and half is the spread of each block's delay.
[That entry](lumpy-delivery.md#the-ceiling) still holds: with blocks of 64, a median of 0.98 is out of reach. On the three ways one block is three points of a window.

Sites that still miss are at the delay that they may have. A ring with stalls runs with its window full, and a fifth of its post's symbols are repairs. Refusing those only moves the queue along the lap.
On a lake, a late symbol can come by a link that has already gone on to newer blocks from another source. That still reads as a shortfall of 1 to 3%, and held one lake's plan at 222 of 268. Telling it apart needs a neighbour to say that its own block is late, which was not built.
