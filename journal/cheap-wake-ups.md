# A tablet's CPU goes on waking up

## The problem

A tablet may use 4% of a core at 300 packets/s. On the virtual machine that I measured on, sleeping and waking once costs about
28 µs with no work at all (2,000 rings of a bare timer took 57 ms of CPU). So 1,400 wake-ups a second would use the whole
budget. The protocol is cheap beside that: in a relay's profile, `Step` was 11% and `Receive` 19%, signature checks included,
while the poller was 26% and the socket calls 17%.

Other programs kept the machine's 32 cores at a load of 30 to 70 throughout. The same build measured 2.8% and 3.6% twenty minutes
apart, so only runs made side by side or back to back are compared here.

## What I chose

**The loop is a mutex, not a goroutine.** Whichever goroutine has an input (a datagram, the alarm, a finished disk job, a
publisher) takes the lock, steps the core and sends. A loop goroutine fed by channels would add a hand-over to every input. I did
not build that one.

**A timerfd and raw system calls.** Go's timers sleep in whole milliseconds. Pacing at 2.5 ms, 2,000 times (`BenchmarkLateness`):

| timer | late by | CPU, 1 thread | CPU, 4 threads |
| --- | --- | --- | --- |
| `time.Timer` | 667 µs | 114 ms | 167 ms |
| timerfd in Go's poller | 49 µs | 57 ms | 76 ms |

An ordinary system call also wakes the runtime's monitor thread, which then polls every 20 µs until the process is idle. The
socket and timer calls never block, so they are made raw. The plain version is kept for other systems, and `-tags portable`
builds it on Linux. On 24 processes over the emulated air, with 1% loss, run side by side:

| build | median node | wake-ups a second | p50 | p99 |
| --- | --- | --- | --- | --- |
| `net.UDPConn` and `time.Timer` | 6.3% | about 2,400 | 0.135 s | 0.252 s |
| **Raw calls and timerfd** | 3.6% | about 640 | 0.156 s | 0.225 s |
| The same, with the alarm 1 ms late so that arrivals do its work | 3.4% | about 600 | 0.155 s | 0.235 s |
| The same, with arrivals gathered every 4 ms | 3.4% | about 520 | 0.193 s | 0.246 s |

I expected gathering arrivals to save 30%. It saved 6%, and added 37 ms to the median delay. (I measured it by slowing the air's
tick, before building it in the node.) Neither of the last two was worth making real nodes differ from simulated ones.

**One thread, until the node is busy.** On 12 processes over plain UDP, side by side:

| threads | timer slack | leaf tablet | the post's neighbour, relaying | post |
| --- | --- | --- | --- | --- |
| 32 | 50 µs | 2.4% | 6.8% | 22% |
| 2 | 50 µs | 2.6% | 6.6% | 22% |
| **1** | 50 µs | 2.2% | 5.9% | 19% |
| 1 | 1 ms | 2.2% | 5.3% | 15% |

Timer slack slows the monitor thread's polling. It helps only nodes that sync often, needs the process to execute itself again,
and delays relaying behind a disk call by as much, so I left it out. One thread is slow on a fast LAN, which
[fast-links.md](fast-links.md) deals with.

## Wake-ups that found nothing to do

A profile could not say why a node woke, so I counted steps by cause in the simulator. On `spread-48` at 300 packets/s, 165 of about 815 a second were
timers for a link that had come free with nothing to send, and 83 more sent what could have left in the step before. A node that is awake now fills a link
a little beyond the level at which it asks to be woken.

| Headroom | Steps a second at 300 packets/s | On `bridges-48`, flat out | Mean share on `tight-48`, three seeds |
| --- | --- | --- | --- |
| none | 815 | 980 | 0.978 |
| **2.5 ms** | 555 | 733 | not run |
| 5 ms | 552 | 732 | 0.976 |
| 10 ms | 518 | 727 | 0.965 |

Four other sites' mean shares moved by 0.003 at most. Twenty real nodes, side by side, fell from 4.34% to 3.44% of a core each, and from 3.98% to 3.12% in a second run.
It does nothing on a LAN, whose links are never full.

## The post and its neighbours

The post's neighbours cost most, because acceptance waits for their syncs. Each synced the log and the mark about 32 times a
second, and each sync cost about 11 wake-ups between the disk, the monitor thread and handing over the processor. The post
signed and synced every packet by itself, since this disk syncs in under the 3.3 ms between them. Both follow from the ledger's
pace. On five processes over plain UDP, with delays from the simulator on 24 nodes:

| ledger | post | its neighbours | p50 | p99 |
| --- | --- | --- | --- | --- |
| A batch whenever the disk is free; marks 40 ms apart | 26.3% | 6.4% | 0.161 s | 0.206 s |
| Batches 15 ms apart while earlier ones are unconfirmed | 11.1% | 4.8% | 0.162 s | 0.244 s |
| That, with marks and signature checks 70 ms apart | 10.8% | 3.0% | 0.195 s | 0.265 s |

It was worse than that first row on some runs, at 13 to 18%: the disk was quick enough for every packet to be accepted before the
next came, so each took the path meant for a lone update. The gap between checks adds straight to delay, so I chose it apart, with
the other two in place:

| gap between checks | the post's neighbours, three runs side by side | p99 on 800 nodes with a slow link (limit 0.6 s) |
| --- | --- | --- |
| 30 ms | 3.2–3.5% | 0.552 s |
| **50 ms** | 2.8% | 0.567 s |
| 70 ms | 2.4–2.6% | 0.591 s |

I thought that settled it, since one overlap of two batches should keep the next ones overlapping. It did not: three runs of
`BenchmarkCost` then gave 4.8%, 13.9% and 22.7%, as the stream dropped back to the lone path. The post now remembers an overlap for a
second. Six runs gave 2.7 to 2.8%, and the slow link's p99 was 0.569 s. A publisher who waits for each answer never overlaps, and
still gets 350 a second.

Raw calls for the disk would avoid the monitor thread. I rejected them untried: a garbage collection would then wait for a slow
sync, and relaying with it.

What is left on such a neighbour is 34% disk jobs, 15% the monitor thread that they wake, and 10% signature checks.
