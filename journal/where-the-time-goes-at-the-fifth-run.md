# Where the time goes at 6,000 tablets: the fifth run

[Four runs](where-the-time-goes-when-machines-fail.md) of 6,000 real processes had missed the promises, and none had recorded why the post slowed. The question, which needs about 400 busy cores:
does ab9c3f18 carry [the same hour](../tools/phases/valley-6000-machines-lost.json), and if not, which rule holds the post back? [The first table](where-the-time-goes.md) has the method.

## The answer

**No. It accepted 73,838 of 139,500 updates, or 53%, and was 103 s stale at the 95th percentile.** `rate` and `delay` were broken, and the other four promises held. The simulator kept all six, and was 10.4 s stale.
Updates spent 70 to 97% of their time waiting at the post, and the post was waiting for the slowest machine.

| to deliver all 139,500 updates | seconds |
| --- | --- |
| The least that the links allow | 240.6 |
| The least that the processors allow: 837 million deliveries at 144 µs each, on the 890 cores that were not stolen | 135 |
| Simulated | 241.5 |
| Real, had it gone on at its pace. It had delivered what it accepted by 249 s. | 453 |

This is one run, on 150 virtual machines of 7 AMD EPYC cores, and it took 152 core-hours with its rehearsal. Such machines can differ twofold in speed, and their network uses their cores. The faults were the scenario's, so no machine really lost power.
The median machine had 14% of its time stolen by its host, and twelve had 28% or more. Box 71 lost 61% from 95 s on, and the spare's machine 65% while it was the post.

## Phase by phase

Seconds after a phase's end until tablets had its last update, and from an update's offer to its delivery at tablets that never left.

| phase | least | half, 90%, last | simulated | an update: typical, slowest 1% | simulated |
| --- | --- | --- | --- | --- | --- |
| 0-20 s: a new site | 0.6 | 11.2, 12.8, 13.5 | 8.3, 9.3, 9.6 | 11.9, 14.7 | 9.0, 11.1 |
| 20-60 s: 1,500 are off | 0.6 | 4.3, 5.7, 7.9 | 0.5, 1.3, 1.4 | 6.6, 12.2 | 2.8, 8.7 |
| 60-70 s: they return | 5.3 | 8.4, 20.3, 66.0 | 1.1, 14.9, 20.6 | 5.1, 9.1 | 0.5, 1.6 |
| 70-90 s: churn | 0.6 | 15.9, 45.3, 85.1 | 1.0, 4.6, 23.8 | 10.8, 18.7 | 0.6, 2.1 |
| 90-99 s: 900 a second | 0.6 | 20.3, 21.7, 110.9 | 4.5, 7.0, 35.3 | 17.1, 21.8 | 1.5, 6.1 |
| 99-105 s: 600 lose power | 0.6 | 23.2, 25.4, 121.1 | 5.6, 7.6, 29.7 | 20.6, 25.2 | 5.1, 7.9 |
| 105-130 s: 600 a second | 0.6 | 115.3, 116.2, 117.9 | 0.9, 2.8, 4.7 | 27.8, 115.3 | 2.0, 7.5 |
| 131-150 s: the 600 return | 1.7 | never | 6.3, 6.8, 21.4 | never | 0.6, 6.1 |
| 150-240 s: the post dies | 0.6 | never | 0.6, 1.2, 1.4 | never | 1.4, 10.8 |

The shares of time below are a tablet's, a link's among the first 90% of tablets, and a machine's disk's. A tablet that did none of those was waiting for the post.

| phase | computing | sending (simulated) | disk | of an update's time, at the post | what the post allowed a second, and why | the last were |
| --- | --- | --- | --- | --- | --- | --- |
| 0-20 s | 2.7% | 22% (28%) | 6% | 91% | Nothing until all members had answered, at 10.3 s. Then 417, its first ceiling. | The farthest, and tablet 5368 |
| 20-60 s | 5.0% | 47% (48%) | 6% | 85% | 500 to 590: tablet 5368 was the cut, with three links of about 45 | The same |
| 60-70 s | 5.6% | 53% (55%) | 11% | 70% | 585, by the rule for a changing site, for that tablet | Returners, half of them on box 71 |
| 70-90 s | 5.6% | 52% (61%) | 13% | 86% | 490, by that rule, mostly for starved machines. Next to nothing for 3 s. | On box 71 |
| 90-99 s | 5.5% | 52% (71%) | 11% | 82% | 510, by that rule | On box 71 |
| 99-105 s | 4.4% | 41% (62%) | 9% | 81% | 500, by that rule | On box 71 |
| 105-130 s | 5.5% | 54% (63%) | 11% | 97% | 630, by that rule | On boxes 71 and 148 |
| 131-150 s | 4.6% | 41% (53%) | 11% | | Ceilings set by boxes 71 and 15 for 8 s, and the window of a tablet on box 71 for 5 s | |
| 150-240 s | 1.8% | 8% (52%) | 8% | | Nothing for the takeover's 3.8 s. **About 20 for 69 s,** under box 71's ceilings. Then one, for 11 s. | |

## What the missing updates went to

The governor's state was read from the processes' memory, since `status` did not then name the rule. The rule that those readings named gave the post's own limit in 4,333 of 4,354.

| updates short | when | cause |
| --- | --- | --- |
| 39,700 | 154-223 s | The post waited for 24 starved tablets. Its exception for a tablet that is slow by itself did not cover a backlog that was a gap, nor a pile that made the load look flat out. [That rule has been turned round](evidence-to-slow-the-post.md). |
| 14,200 | 70-150 s | In churn the worst tablet's machine had 45% of its time stolen at the median, which narrows the cut truly. Each box also redrew all 1.16 million pairs on its radio's thread, which [it no longer does](the-air-at-800.md). |
| 8,000 | 224-240 s | Late in the minute after a change, a tablet could lack only what it had been seen to gain. After a minute at 20 a second, that was too little to start again. |
| 4,600 | 0-10 s | A new site's post waits for all 5,999 members. |
| 2,100 | 150-154 s | The takeover |
| None, but it kept the first pile | 30-70 s | Tablet 5368, at the rim of a large camp, took the camp's edge for a river, and gave up links of 400 for rare ones of 45. A small simulated site shows that; the run did not record its verdicts. |

Box 71 had 2.7 cores left, at 183 µs a delivery, so it would have needed until about 380 s. No governor could have kept `rate` for its 40 tablets. The fault was that all the others got 23 a second too.

## Wrong guesses

- That the worst machines could be found beforehand. The 20 of 170 that lost the most under 12 s of real load were left out, and others took their place.
- That `status` would show a stop. From 186 to 222 s its medians were a pace of 285 and a worst lag of 0.2 s, and it named the tablet that held the post in 2 seconds of 36. It now gives the rate, the rule and the tablet.

## What is not shown

Whether 6,000 processes keep the promises on machines that get their time. A starved box also stalls its tablets' radios, which a starved tablet would not.

To repeat it, run `machine.py` beside each box and `posts.py` beside the publisher's. Then give the folders to `tidecast check`, `figures.py` and `phases.py`. Those scripts are in `tools/phases`.
