# Six thousand real processes

## The question

Every figure for 6,000 tablets comes from the simulator. Do 6,000 real processes agree with it, through the loss of a tenth of the machines and then the post's?

One machine cannot answer that. A valley of 150 at 600 packets/s takes 4.6 cores for each 75 nodes with their box, so 6,000 need about 370 cores before
the network between machines takes its share. Eighty machines of 8 cores leave room for that, and for machines that are slower than ours.

## The run

One run of e1093422, which used 89 core-hours. The site was a valley of 40 km with two spares, at 450 packets/s and then 600 from 60 s on, for 240 s.
Eight machines, in four pairs, had their programs killed at 80 s, and were started again at 98 s with their disks. The post's machine was killed for good at 140 s.
The disks kept their unsynced writes. The machines' speeds can differ twofold, and their network uses their cores.

| | Result |
| --- | --- |
| `durable`, `prefix`, `eventual`, `admission` | kept, over only 6,797 updates of 135,000 |
| Accepted by the first post | none |
| From the post's death to the takeover | 26 s |
| Accepted after that | 176 packets/s at 182 s, 114 at 203 s, 22 at 223 s |
| `rate` | broken: 10 packets/s on a cut of 520 |
| `delay` | broken: p99 9.5 s, over a floor of 0.6 s |
| Boxes' seconds marked as overloaded after the takeover | 5 to 13%, though the mean machine used at most 2 cores |

## What it shows

It does not answer the question, and it does not support the simulator.

It found two faults. Both were then reproduced on one machine and mended. The run has not been repeated.

## The first post was never loaded

The publisher sat on another box, and reached the post at that machine's address with no token, which the API refuses. So both losses hit an idle site.
The rehearsal, two boxes on loopback, could not have shown that. That post now has a token, a test runs two boxes in network namespaces, and a run says at once why its offers are refused.

## The takeover took 26 s

The post's machine must have taken its panel too. A spare then [waits 15 s and counts heads](when-the-panel-dies-with-the-post.md). With the same faults and pauses, 6,000 simulated tablets took about 23 s.

## The rate fell away under the new post

Our guess was that the governor reads stalls as a full cut. That was wrong, and so was the next one, that depth causes it. In each run below, all within 800 m of the post die with it,
but for the spares, and 600 packets/s are offered. A stall lasts 0.05 to 0.9 s, and strikes a box or a group of neighbours. Each row is one run.

| site | stalls in each group's seconds | packets/s after the takeover |
| --- | --- | --- |
| Simulated, 700 on 40 km, with a cut of 526 | none | 503 |
| The same, with nodes paused | 10% | 381, steady |
| Simulated, 6,000 on 40 km, with the eight boxes lost too, and nodes paused | 8% | 409, steady |
| Real, 240 on 14 km in 24 boxes, with boxes stopped | 10% | about 330, sinking to 290 |
| Real, 320 on 3 km in 8 boxes, on a machine that was also short of cores | 25% | **390, 120, 75, and under 20 after 70 s** |
| Simulated, 200 on 3 km, patched so that the radio holds frames through a stall | 60% | **about 4, even 40 s after the last stall** |

So it takes a stalled path. Paused nodes in the simulator did not show it. A box that stalls holds its radio's frames, and a tablet's driver could do the same.

1. Frames that a stall has held look as if they had queued behind others' frames. The link takes its channel to be [shared](a-shared-channel.md), and warns the node's other links. One real run had 117 such verdicts, and 998 more by warning.
2. A shared link's allowance starts at what it was sending. That becomes the tablet's inflow, and the post admits no more than the least inflow on the site.
3. The next tablet to be misled starts from that lower rate. The larger the site, the sooner there is a next.
4. Under 40 packets/s, a post whose own channel seems full trickles, and further stalls keep it so.

The 80 machines' links left no records, so that this was their fault too is an inference. It rests on the same decay to about 10 packets/s.

| option | result |
| --- | --- |
| Count frames that are read late as the link's own | It mends another fault. Alone, the rate still fell to 11. |
| Take no signs for 2 s after one ack shows that frames sent 20 ms apart were read together | The patched simulation had 18 false verdicts in place of 865. Frames that are acked one by one slipped through. |
| The same for any two frames that arrive 64 times closer than they left | None. But a true queue that drains does that too, and two tests of crowds failed. |
| **The same for any two that arrive within one tick, outside a crowd** | None, and 48,258 updates in place of 441. |

The last was run in turn with the old code on 300 real processes in 8 boxes, with stalls in 25% of seconds, on three new seeds. Other work kept the machine short of cores, by varying amounts.

| | before | after |
| --- | --- | --- |
| False verdicts | 525, 307, 631 | 4, 6, 2 |
| Updates accepted in about 55 s | 10,935, 21,888, 7,699 | 19,584, 19,840, 17,920 |

One of the three was worse. A link that sends less than two frames in a stall cannot see it, and steps 2 to 4 are as they were.
