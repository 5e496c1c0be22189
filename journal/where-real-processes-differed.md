# Where real processes differed from the simulator

The scheduler, governor, link layer and ledger had been replaced, and measured only in the simulator. These are their first runs as
real processes, on AMD EPYC virtual machines. At radio rates little differed. The faults were at the two ends, which no scenario had: a LAN, and a link under 100 kbit/s.

## Five nodes on a LAN

`BenchmarkMesh` gave 19,600 updates of 1 KB a second against the first release's 24,700, and 120,000 of 100 bytes against 141,000. I expected the mixtures'
arithmetic. It was not in the profile: the post spent 30% of its time in `sendmmsg`, and the rest showed only in a trace of the governor and of the messages sent.

| what the trace showed | cause | change |
| --- | --- | --- |
| Messages of two or three datagrams, of 1,092 and 1,093 bytes | A signature's shares were spread evenly, so lengths alternated, and a [train](fast-links.md) takes one length | The longer shares come first. Readers only join them, so the format is the same. |
| Each datagram crossed the receiver's stack alone | Trains were cut up before the socket | `UDP_GRO`, for 2 MB of buffers |
| The pace rose 6% in 0.2 s, and took 5 s to triple | The search follows a peak that is smoothed for radios | It grows e-fold in 0.25 s while no tablet lacks 0.15 s of the stream. Its cap is nothing at a radio's rates. |
| The bound fell from 80,000 to 172 for 0.4 s, twice in a run | A node's inflow was taken from the rates of its links outwards, which read 15 to 40 while it was too busy to answer | A link counts for at least what it is bringing. |
| With 100-byte updates nothing was busy, and the post was not holding back | The stream took 32 updates at a time, and paid a step for each batch | 512 small ones are read ahead, and still 32 large ones. |

The first four went in together, and were not timed apart: on 8 cores, 1 KB went from 20,000–26,500 to 44,800 in one run, and 100 bytes from 112,000–129,000 to 153,000–159,000.
The last alone took that to 188,000–210,000. Then, on an idle 32-core machine, three runs each in turn:

| | first release | now |
| --- | --- | --- |
| 1 KB, updates/s | 29,200, 25,400, 39,100 | 39,400, 21,800, 33,200 |
| The same, 20 minutes earlier | 35,000, 46,200, 24,600 | 40,200, 51,400, 41,200 |
| 100 bytes | 154,000, 155,000, 131,000 | 195,000, 138,000, 207,000 |
| Worst tablet at 300 a second, % of a core | 3.63, 3.77, 5.62 | 2.40, 2.67, 2.46 |

The host held back the machine's cores during the release's third run and our second. The ranges overlap, so this shows "no slower" and not more.

The tablet's CPU is 0.65 of the release's, and was 0.59 in the earlier set. It [misses the half](half-the-battery.md). A kernel profile is flat: syncs 17%,
sends 9%, the poller 9%, the reader 7%, signatures 6%, opening files 5%. I changed nothing there.

## A link of 100 kbit/s

It delivered 3.3 updates a second where the release gave 10.3. The meter was right, at 10, so I suspected the governor. But data left exactly once a heartbeat.
After a change, a link rests for two frames' air time to learn its base delay. At 100 ms a frame, the next heartbeat came first and spoilt the rest, which was then tried again for ever.
The rest now fits between heartbeats, and the link gives 10.4 against 10.2. Those arrive as mixtures, so 64 at a time.

## At radio rates

Flat out; the share is that of the worst 20 s. One block more or less in that window is 1.6 points on the ring, and 0.9 on the others.

| site | real processes | simulator |
| --- | --- | --- |
| A ring of 46, on 4 cores | 0.954, 0.970, 0.970 | 0.970 |
| Two lanes round a lake, 44 nodes | 0.966, 0.966, 0.975 | 0.966 |
| `BenchmarkLoop`: ten nodes behind `tc tbf`, updates/s | 364, 365, 368 | 362, 366, 366 |
| Four districts of 800, over 8 or 18 machines | 0.934, 0.934, 0.934, 0.952 | 0.970 |

The kernel's loop first looked eight points short, at 0.90 of what two links carry in plain frames. That was the wrong comparison: the kernel charges by the byte, for
coefficients and reports too, and the simulator by default does not. With links of 155.28, `byte_share: 0.966` and updates of 1,000 bytes they agree. The release gets 329 to 336.

The districts miss "within three points" in three runs of four, two of them on other seeds than the simulator's. Their mean share is 0.961 to 0.969 against 0.982, so most of the gap is in the worst window.
In one run that window began with a box's stall, and the post then took 20 s to climb back. In another, a queue from the start was still draining at 80 s,
and the narrowest link read 20 where none is under 40. I found the cause of neither, and changed nothing.

## A working day, and a machine that loses power

800 processes ran on 18 machines of four cores, for 400 s at 300 a second. After about 205 s one machine of 44 nodes lost power, with its unsynced writes.
Every day accepted all 120,000 updates and kept `durable`, `prefix`, `eventual` and `admission`; a day never settles, so the other two are not judged.
Figures are from 30 s on. Staleness is the p99 of the tablets that were never away.

| machine | down for | staleness: worst and median tablet | publisher's p99 wait | its tablets current after | median catch-up |
| --- | --- | --- | --- | --- | --- |
| Tablets only | 42 s | 3.0 and 1.0 s | 0.55 s | 31 s | 0.30 |
| Tablets only, another day | 40 s | 4.3 and 3.5 s | 3.2 s | 21 s | 0.28 |
| The post's | 21 s | 23.7 and 23.5 s | 22.4 s | 1 s | 0.29 |

In most 10 s spans the worst tablet is at most 0.9 to 1.2 s stale, against the simulator's 0.7 s. The p99 is set by two episodes. The start leaves up to 3.8 s at the
30 s mark, and does so in the simulator too, which gives 2.9 s for the first day with no machine lost. And on the second day the post slowed for 30 s after the cut.
The 21 s without a post took 130 s to make good, at about 350 a second.

My first try gave the boxes 4 s to start, and they needed 10. That put the post 12 s behind for the first 100 s, so I ran the first row again. The post's row is from that try.
