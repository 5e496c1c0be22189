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

**The first post was never loaded.** The publisher's offers were answered `refused` from the start. It sat on another box, and reached the post at that machine's address with no token.
Our guess is that the API refuses a request that names a host other than loopback. The rehearsal, two boxes on loopback, kept every promise and could not have shown that.
We should have rehearsed on two addresses, and stopped at the first line that said "0 updates". So both losses hit an idle site.

**The rate fell away under the new post.** This is not traced. The loss of the post's machine took 73 nodes from beside the spares, and some boxes stalled for up to 0.9 s.
The governor may read such stalls as a full cut, which a simulator with no stalls would never show. The same faults have not been run in the simulator.
