# The air for 800 nodes on one machine

## The problem

The brief's site is 800 tablets at 300 updates a second. On one machine of 32 cores, ab9c3f18 accepted 114 to 128 a second in churn, with over half of the cores idle. Its radio was 0.2 to 0.45 s behind.
[One goroutine](real-time-air.md) read every node's socket and applied all the radio's rules. That took 0.24 of a core for 120 nodes, so 800 would need 1.6.

At 6,000 there was a second stall. Every box redrew all 1.16 million pairs on that goroutine in each second of churn.

## What the harness costs

The harness is a box's own process: the radio, the readers, the publisher and the records. These are 120 nodes at 300 a second, before any change, on a machine that had other work. A delivery cost 37 µs there and 128 µs in its node.

| part | share of the box | µs for each delivery |
| --- | --- | --- |
| Writing to nodes: 0.9 datagrams for each delivery. Over half of this is the kernel waking the node. | 52% | 19 |
| Polling, and reading what nodes sent | 9% | 3 |
| The radio's rules, and copying frames | 9% | 3 |
| Readers: an HTTP stream from each node, and a hash of each update | 8% | 3 |
| Go's scheduler. The box's threads woke 0.15 times for each delivery. | 9% | 3 |
| The publisher, mostly syncing its record before each offer. It does not grow with the site. | 8% | 3 |

## The changes

**A box keeps only the pairs that one of its nodes is in** (`world.Around`). Each pair's draws already depended on the pair and the second alone, so boxes still agree, and the simulator's world is unchanged.

| the valley of 6,000, in 150 boxes | pairs | a second of churn | making the world |
| --- | --- | --- | --- |
| The whole site | 1,161,895 | 43 ms here, and 26 in the real run | 765 ms |
| Each of four boxes | 5,463 to 17,495 | 0.25 to 0.97 ms | 19 to 34 ms |

**The nodes are shared among loops of up to 64.** Each has its own world and its own queue of messages, and writes to its nodes itself. It hands other loops their messages once a tick, which is in time because a frame's arrival is fixed 4.5 ms ahead.
Nodes that share a channel stay in one loop. This replaces the threads that only wrote, and a loop now polls once a tick. It hardly changes the cost: 28.6 and 23.4 µs at 128 nodes, against 27.5 and 28.6. What it removes is the limit.

**Thirty-two nodes or more give way to their box,** by ten steps of niceness. The kernel gave each loop one process's share of a full machine, and a loop needs several times that. A radio that waits for a core is the emulation's fault and no tablet's.
Here are 128 nodes on four shared cores, twice each in turn:

| | the radio's lateness | p99 delay | the box's cost |
| --- | --- | --- | --- |
| All at one priority | 126 and 158 ms | 4.3 and 4.3 s | 13 and 14 µs |
| **Nodes give way** | 1.5 and 2.2 ms | 1.9 and 1.8 s | 18 and 20 µs |

The box costs more because it no longer misses ticks. Such nodes also give way to the machine's other programs, which is why a few nodes do not.

## 800 processes

These are `tidecast cluster scenarios/churn-800.yaml --duration 152s`, on a virtual AMD EPYC of 32 cores that ran nothing else, with the nodes' logs on its disk. Rows with the same letter ran in turn, and each cell has the three runs in order.
The figures are from 20 to 50 s, in churn. A cost is all of the machine's busy time, over the deliveries. Runs that are not judged were stopped at 52 s. The host stole up to 16 of the cores, which explains most of the spread.

| | build | stolen, cores | accepted a second | the radio's lateness, ms | µs for each delivery | of those, the box's | every promise kept | settled p99, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | ab9c3f18 | 7.7, 0.8, 0.2 | 120, 128, 114 | 451, 353, 199 | 175, 139, 114 | 23, 19, 15 | not judged | |
| A | Several loops | 4.1, 2.9, 0.8 | 249, 303, 302 | 571, 200, 107 | 114, 101, 107 | 15, 15, 16 | **no**, yes, **no** | endless, 2.5, 14.2 |
| B | And nodes that nap | 1.3, 0, 12.1 | 278, 294, 205 | 275, 66, 922 | 103, 106, 108 | 13, 16, 16 | not judged | |
| B | And that give way | 5.3, 0.1, 12.3 | 311, 289, 191 | 32, 4, 65 | 89, 108, 102 | 18, 20, 20 | yes, yes, yes | 2.2, 1.2, 3.6 |
| C | ab9c3f18 | 13.3, 16.4, 0 | 66, 70, 117 | 552, 541, 329 | 192, 192, 137 | 25, 28, 19 | not judged | |
| C | e218a958, which has all three | 10.5, 8.5, 0 | 281, 250, 300 | 210, 69, 4 | 86, 96, 111 | 14, 19, 20 | **no**, yes, yes | 11.9, 4.4, 1.4 |

The two runs of A that failed broke `admission`, `rate` and `delay`. In their last 40 s the radio was half a second behind, against 0.07 s in the one that passed.
The third run of B that gives way lost over a third of its cores for most of a minute. It was 25 s stale, and had cleared its pile before the judged time. The simulator's settled p99 is 0.53 s.

The run of C that failed broke `rate` and `delay`. It had 11 to 13 cores stolen to its end, and the post accepted 179 a second in its worst window. No finer cause was traced.
With nothing stolen, ab9c3f18 accepted 117 a second at 137 µs, and e218a958 all 300 at 111 µs.

## What stands in the way

**The aim was 75 µs, and a delivery costs about 110 on a machine that gets its time.** Four fifths of it is in the nodes. The cost falls as the machine fills, since each wake-up then finds more to do: it was 72 µs while that pile was cleared, at 426 a second.
So these runs take about 26 cores whenever they can get them.

Of the box's 20 µs, about 8 are its writes to nodes, 5 its polls and reads, and 5 its readers with their scheduling. Those are from a profile at 128 nodes. Each is a system call for each node and tick, or for each batch that a node delivers.

## What was not built

- **Handing a node its frames less often.** It would cut the largest part, but would save nothing on a real tablet, and would add to each hop. A node that naps saves the same wake-ups, on real tablets too.
- **Shared memory or Unix sockets between a node and its box.** A node's cost would then leave out the UDP that a real one pays for.
- **Loops that step together,** with one world. Each tick would wait for the slowest thread of a full machine.

## Wrong guesses

- That 800 needed a cheaper delivery first. The old run was held by one thread, and the machine was half idle.
- That collecting garbage stalled the loops. A box collects about every ten seconds, and stopped for under 10 ms.
