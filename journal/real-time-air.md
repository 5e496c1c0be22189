# The air for real processes: one ticking loop a box

## The problem

800 processes each send about 900 frames a second, on 100 cores at most. The radio's limits must be enforced outside the nodes,
so every frame crosses the kernel twice. A frame's air time is 2.5 ms, so the timing must be good to about a millisecond.
The rules themselves are the simulator's, unchanged: an end for each node, and timed messages between ends.

## The loop

One goroutine owns a box's air. Every 2 ms it polls a socket for each node, delivers what is due, and sends each node
at most one datagram. The sockets are kept out of the runtime's poller, so an arrival wakes nobody. Above 95 nodes the writes go
to other threads, since each pays for waking a process. [Several loops have since replaced that](the-air-at-800.md).

I expected the tick to matter a good deal. On a saturated 32-core machine it hardly did. These are 48 nodes flat out for 40 s,
three variants at a time beside the default:

| Tick | Updates accepted | Box, cores | Default beside it |
| --- | --- | --- | --- |
| none (spin) | 13,237 | 0.318 | 13,218 and 0.316 |
| 0.25 ms | 13,137 | 0.315 | 13,218 and 0.316 |
| 2 ms | 13,365 | 0.300 | 13,526 and 0.318 |
| 4 ms | 13,436 | 0.251 | 13,526 and 0.318 |

A loop that waits for a core batches by itself, so this says little about an idle machine, where I did not repeat it. I kept 1 ms
until frames were queued [from the kernel's stamps](late-wake-ups.md), after which the tick delays only their delivery. For 20 nodes at 300 packets/s, side by side:

| Tick | Box, for each node | A node | Mean lag of the readers |
| --- | --- | --- | --- |
| 1 ms | 1.26% of a core | 3.12% | 147 ms |
| **2 ms** | 1.08% | 2.99% | 153 ms |
| 3 ms | 0.96% | 2.88% | 158 ms |

3 ms would leave only 1.5 ms for a frame to reach another box.

The first loop slept in an ordinary `select`. With one node a box, `perf` put 51% of the box's CPU in the runtime's monitor
thread, which polls every 20 µs after it takes a processor back from a system call. A raw `ppoll` keeps the processor. The monitor
fell to 15%, and the costliest of 100 boxes from 3.6% to 2.6% of a core. The price is one more processor than the box has cores.

Nodes run with `GOMAXPROCS=1`: 2.5% of a core and 24 MB each, against 2.9% and 28 MB with 2, and 2.9% and 31 MB with 32.

## Words that cross

In the simulator a node's `Drop` takes effect at once. Over a socket, `Linked` can be on its way up while `Drop` and a new `Dial`
are on their way down. The node would take old news for the answer to the new dial, and the two sides would disagree about a slot
for good. So signals are numbered and repeated, each says how many of the other side's had been acted on, and the node's side
discards news that predates its last word about that peer. Frames stay unreliable.

## Between boxes

A frame's arrival time is fixed when it is queued, at least 4.5 ms ahead. It is sent to the other box at once and waits there,
which hides the real network's delay. Each box adds the least gap it has lately seen between the sender's clock and its own, so
clock error changes no timing. A test runs two boxes a minute apart.

Placement is recursive bisection. On a list of links the axis is the difference in hops from two far nodes, smoothed 40 times.

| Share of pairs that cross, 800 nodes in 12 boxes | By node number | Hops alone | Smoothed |
| --- | --- | --- | --- |
| Even spread | 91% | 15% | 7% |
| Four districts, numbered in order | 12% | 13% | 11% |

A run ends with no coordinator. Boxes pass on the latest time at which any box was busy, and each stops when that is older than
news takes to cross them all. The publisher's counter travels the same way, which lets the post's box come back with nothing.

## Telling the box's slowness from the mesh's

My first rule called a box overloaded when the machine was under 2% idle. It flagged 77 s of a run that came within 2 points of the
simulator, and it cannot see a CPU set. The rule now reads how long nodes wait for a core. For 48 nodes flat out for 12 s, on a busy machine:

| Cores allowed | Share of time that a node waited | Updates accepted |
| --- | --- | --- |
| 32 | 0.08 to 0.11 | 5,041 |
| 4 | 0.11 to 0.18 | 5,024 |
| 2 | 0.37 to 0.55 | 4,945 |
| 1 | 0.70 to 0.76 | 4,171 |

The limit is 0.5. The air's own lateness would have missed most of this: on 2 cores it stalled for at most 27 ms in a second.

Then a strip of 48 nodes on 12 one-core machines got 69% of its cut where the simulator got 97%, and no box said it was overloaded.
I had not been measuring messages that reach a box after their time, so I added that. It was not shown to be the cause. The scheduler of the day
also fell to 90% in the simulator with 15 ms of jitter, and the next one got 96% both there and on such machines.

The gap stayed. With the next scheduler, five flat-out sites on 12 one-core machines were 0 to 9 points under the simulator, and on one
8-core machine 1.1 at most. The tight one lost 5 points with no second marked overloaded; only its last 22 s were judged. Before that, bridges
had broken the rate promise on 12 machines, at 80%. So did 800 nodes on 100 one-core machines, at 78%, with 92 boxes overloaded; I was copying
a new program to those machines at the time. I suspected stalls of some tens of milliseconds, which drain a full link's queue and
are too rare for the overload rule. [Freezing boxes on purpose](late-wake-ups.md) later showed that they do.

On seven 8-core machines, 800 nodes in four districts got 0.907, 0.880 and 0.914 with three successive schedulers, where the simulator gave
0.913, 0.952 and 0.943. The moving crews got 1.024, 0.864 and 1.045, against 1.142, 1.048 and 1.107.
