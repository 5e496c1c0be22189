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

## What was not built

- **Handing a node its frames less often.** It would cut the largest part, but would save nothing on a real tablet, and would add to each hop. A node that naps saves the same wake-ups, on real tablets too.
- **Shared memory or Unix sockets between a node and its box.** A node's cost would then leave out the UDP that a real one pays for.
- **Loops that step together,** with one world. Each tick would wait for the slowest thread of a full machine.

## Wrong guesses

- That 800 needed a cheaper delivery first. The old run was held by one thread, and the machine was half idle.
- That collecting garbage stalled the loops. A box collects about every ten seconds, and stopped for under 10 ms.
