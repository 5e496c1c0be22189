# A quicker simulator, though not three times

## The problem

A bad hour in a valley of 6,000 tablets is a billion frames. It cost three to seven core-hours, 14 cores gave seven times the speed of one, and a
partition of 2,000 had taken 57 GB. The aim was three times sooner than cc24e33 on 32 cores, in under 16 GB, with every record as it was.

## The roofline

The virtual machines have no performance counters, so I counted with Go's coverage counters and with cachegrind, on the first seconds of a small valley.
One frame is one step of a node, 3,200 statements and about 28,000 instructions, leaving out hashes and signatures. It runs through 53 KB of code, which no
first-level cache holds, and misses a 512 KB cache 260 times. Only mixing has over 3% of those instructions.

The 32 cores of the test machines behave as 16 with two threads each. At 3 GHz and a generous 1.5 instructions a cycle, that is 0.39 µs a frame
with no wait at all. cc24e33 takes 0.72 µs a frame on a steady valley of 6,000. If that guess of the cycles is right, no engine can make a steady stream even twice as quick: only
fewer instructions in the node can, and those are spread over hundreds of functions.

## What each change gained

"Quiet" is a machine that runs nothing else, and "busy" one with several programs to each core, as in CI. Variants of one run took turns every 100 virtual
milliseconds. Others ran side by side, once, so take 3% as noise. No change altered a record.

| change | gain | kept |
| --- | --- | --- |
| Workers spin between windows, unless somebody else wants the core. A window waits for no worker that has taken no work | Quiet, 32 workers: 1.76 times sooner at 600 nodes, and 1.10 at 6,000, for a tenth more processor time | Yes |
| Shards get smaller towards the end of a window | Not measured alone. A tenth of a large run was spent waiting for the last worker | Yes |
| Huge pages for the whole heap, not its first 2 GB | A miss takes 196 ns and not 467 when busy, and 136 and not 152 when quiet | Yes |
| Garbage is at least 128 MB and at most 3 GB, or a fifth of a larger heap | Bounds memory. Not timed alone | Yes |
| Fetch all of a node's 640 lines just before its turn | Busy: −8 to −11%. Quiet, 32 workers: +8% | No: [the patch](lost/fetching-a-node-at-once.patch) |
| Fetch the next node's, 32 lines at a time, during this one's turn; two pointers deep | Busy: −21%. Quiet, 32 workers: +5% | No |
| The same, one pointer deep | Busy: −19%. Quiet, 32 workers: −2% | Yes |
| The same, three deep | Busy: −11%. Quiet, 32 workers: +8% | No |
| The same, one deep, and three for objects of a few lines | Busy: a further −3%. Not tried on a quiet machine, where more lines have lost | No |
| Fetch ahead however few nodes a worker has, in shards of about four | Busy, 200 nodes on 12 workers: −16% | Yes |
| A port that has data does not work out when a bare frame is due, and a joined one skips its handshake's deadline | None | No |
| Visit shards in alternate directions | None | No |
| Profile-guided build | −1% | No |
| Small runs remember 131,072 signatures, not 512 a node | Checking falls from 15% of a campaign to 7% | Yes |
| A mixture's payload is summed in registers, and plain rows' coefficients are skipped | Mixing falls from about 8% of a run to 6% | Yes |
| The same loop for processors with AVX2 and no GFNI | The library's calls were 12% of a run there | Yes |
| No list, struct key or map of frames in a link's outbox; no gathering of a whole update; no tag checked twice in a scan | With all above but the shards, one worker, busy: −20% at 200 nodes, and −17% on 30 campaign seeds | Yes |
| Short cuts for one-byte numbers, marks and single spans | −1.5% | Yes |
| The checker measures moments and delays on all cores, and the world shows churn on all | After 66 s of 6,000 nodes, 4.7 s against cc24e33's 14.7 | Yes |

## The outcome

Each is one run on a quiet machine of 32 cores. The machines were not all of one kind, but the two runs of a row shared one.

| run | cc24e33 | now |
| --- | --- | --- |
| The valley of 6,000 with its stories squeezed into 48 s, before the shards and AVX2 | 124 s, 13.0 GB | 86 s, 11.2 GB, for about a quarter more frames |
| The whole valley of 6,000: 955 million frames | Not run. At 0.72 µs a frame it would take about 700 s | 474 s, 12.5 GB |
| 2,000 tablets, with 1,162 cut off for 35 s | Not run. It may not be the site that took 57 GB | 46 s, 6.0 GB |

So a large run is about one and a half times sooner, and the aim of three is missed. On a quiet machine it takes more processor time than before, 2,500 s against
1,800 in the first row, since workers spin and both threads of each core are now always in use.

## Wrong guesses

- I expected cache misses to be three quarters of the time. Seven nodes, which fit in the cache, still cost over half as much a frame as 600.
- Fetching ahead gains next to nothing when the simulator has both threads of every core. Probably one thread already works while the other waits.
- The checker was suspected of making sites with cells slow. In a profile of 800 tablets with three cells of 100 it does not show. Charging by the byte
  halves the window there, and most nodes have nothing to do in one, so the time went on waking workers.
- Letting nodes run ahead of each other, without windows, would lengthen a turn by half at most. Any node in reach may dial, so the limit is set by
  hundreds of neighbours and not by four. I did not build it.

## Memory

A node takes about 0.7 MB with short payloads, and up to twice that while it catches up or serves one that does. Over half of the heap is then the scheduler's
blocks. With full payloads, as under `byte_share` or updates of mixed sizes, a node takes 2 MB, and several times that after a partition. That is the node's own
need, which the simulator does not share out.

## Later figures

These stood on the performance page until it was measured afresh.

An even spread at 300 packets/s with 1% loss. CPU and memory are the simulator's own, checker included, divided among its nodes; CPU is a share
of a core for each simulated second.

*Figures of commit 9aac14f5.*

| nodes | cut | share | floor | p99 | frames per delivery | CPU per node | memory per node | promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 529 | 0.994 | 0.09 s | 0.31 s | 1.21 | 0.27% | 3.51 MB | all kept |
| 300 | 772 | 0.991 | 0.14 s | 0.42 s | 1.20 | 0.34% | 2.54 MB | all kept |
| 800 | 703 | 0.993 | 0.21 s | 0.47 s | 1.19 | 0.33% | 2.32 MB | all kept |
| 1600 | 710 | 0.991 | 0.25 s | 0.57 s | 1.20 | 0.33% | 2.22 MB | all kept |

The CPU was AMD EPYC.
