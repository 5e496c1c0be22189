# Runs on real machines, with the first scheduler


All machines were AMD EPYC virtual machines whose speed varied up to twofold. Traffic between them went through tunnels that used
their own cores. Each figure is one run, at commit 3607ba8 unless another is named, as is the simulator's beside it. **Every run in the tables kept all six promises**,
but for two that were too short to judge rate and delay.

*Share* is that of the worst 20 s window, as in `result.json`. *Overloaded* is the part of all boxes' seconds so marked. A node's CPU is
the mean over a box's nodes, as a share of a core, and its memory is the most that any node held.

## 800 processes on 56 cores

Seven 8-core machines, one box each. The sites are 800-node files like those in `scenarios/`. A box of 114 nodes itself takes about 1.2 cores and up to 270 MB.

| Site | Share | Simulator's | p99 delay | Simulator's | A node, on the costliest box | Overloaded |
| --- | --- | --- | --- | --- | --- | --- |
| Even spread, 300 packets/s | 0.993 | 0.994 | 0.60 s | 0.45 s | 3.0%, 25 MB | 0.1% |
| Four districts, flat out | 0.925 | 0.952 | 2.07 s | 1.89 s | 3.8%, 27 MB | 0.1% |
| 5% of links change each second | 0.992 | 0.992 | 0.73 s | 0.92 s | 3.7%, 27 MB | 0.2% |
| Crashes, power cuts, a partition | 0.989 | 0.992 | 0.69 s | 0.47 s | 3.1%, 29 MB | 0.5% |
| Crews on two banks, moving | 0.996 | 0.992 | 1.70 s | 0.62 s | 3.7%, 28 MB | 2.8% |

During their churn the worst of the moving crews got 269 packets/s, against 275 in the simulator, and the publisher's backlog was still draining
when the judged time began. On the churning spread the worst tablet got 300, with a p99 delay of 2.3 s.

Two sites were run again at commit f7043e0, and kept all six. The four districts got 0.943 with a p99 delay of 2.07 s. The crews got 0.992 with 0.83 s, and
279 packets/s during their churn.

## Whole machines failing

The even spread of 800 nodes at 300 packets/s. Delay is the worst tablet's p99, from the post taking an update in, over the updates offered
during the fault and the recovery. It is read from `prefixes.csv`, so it is up to 0.25 s high. Power cuts dropped unsynced writes beneath the
file system. A replacement is a new machine with empty disks. The first three faults were in one run.

| Fault | Machines | Delay on that machine | Delay elsewhere | Publisher's p99 wait |
| --- | --- | --- | --- | --- |
| A machine of 115 tablets loses power for 10 s | 7 | 12.1 s | 1.0 s | 0.8 s |
| A machine of 114 is cut off for 10 s | 7 | 10.6 s | 0.9 s | 0.2 s |
| The post's machine loses power for 9 s | 7 | 0.5 s | 2.0 s | 10.9 s |
| A machine of 114 is replaced after 35 s | 7 | 48.6 s | 40.9 s | 10.6 s |
| A machine of 9 is replaced after 42 s | 87 | 57.4 s | 1.4 s | 1.8 s |
| The post's machine is replaced after 39 s | 87 | 1.1 s | 3.1 s | 46.0 s |

The replaced machine of 114 lay across the site, so the 228 tablets beyond it waited too. The replaced post refilled its log of 4,839 updates,
heard from all 799 tablets and accepted again 7.5 s after it started, with no promotion. In a run where it had 21,476 to fetch, that took 33 s.
A node's memory reached 31 MB in the runs on 87 machines.

## From one machine to 200

| Run | Share | Simulator's | p99 delay | A node, on the median and costliest box | A box | Overloaded |
| --- | --- | --- | --- | --- | --- | --- |
| 200 nodes at 300 packets/s, one 8-core machine | 0.992 | | 0.69 s | 2.3%; 26 MB | 1.4 cores, 264 MB | 4% |
| Four districts of 800 flat out, 87 one-core machines | 0.934 | 0.952 | 2.29 s | 3.1% and 3.7%; 28 MB | up to 0.14 cores, 53 MB | 14% |
| The same on 200 one-core machines | 0.943 | 0.952 | 2.05 s | 3.5% and 5.3%; 29 MB | up to 0.12 cores, 38 MB | 0.3% |

A node costs more on a machine that is mostly idle, since most of its cost is waking up.

## 1,000 boxes

One node a box, an even spread at 300 packets/s, on the seven 8-core machines. The run of 1,000 lasted 90 s, and got a share of 0.976 with a p99
delay of 2.1 s. It filled the machines: 69% of its seconds were overloaded. The smaller runs lasted 40 s. Each box has one socket for all other boxes.

| Boxes | A box's CPU, median and most | Its memory, median and most | Most boxes that one talks to | The median node's CPU |
| --- | --- | --- | --- | --- |
| 10 | 6.7% and 11.2% of a core | 20 and 24 MB | 4 | 5.5% |
| 100 | 4.8% and 8.1% | 21 and 23 MB | 4 | 3.3% |
| 1,000 | 2.3% and 4.6% | 26 and 30 MB | 4 | 2.0% |

## Against the simulator, with 48 nodes

`scenarios/NAME.yaml`, flat out, on 12 one-core machines.

| Scenario | Share | Simulator's | p99 delay | Simulator's |
| --- | --- | --- | --- | --- |
| `bridges-48` | 0.952 | 0.961 | 1.84 s | 1.70 s |
| `tight-48` | 0.948 | 0.959 | 1.39 s | 1.26 s |
| `mixed-48` | 0.985 | 0.993 | 0.90 s | 0.80 s |
| `levee-48` | 0.949 | 0.970 | 1.91 s | 1.77 s |
| `spread-48` | 0.968 | 0.972 | 1.72 s | 1.05 s |

A node [covers stalls](link-rates.md) of up to 40 ms. Longer ones leave full links idle, and a box does not always report them as overload.
