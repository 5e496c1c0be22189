# Measuring a crowd, and NORM beside it

## The problem

A shelter's tablets share one Wi-Fi. `BenchmarkSharedChannel` puts real nodes behind one of the kernel's queues, but there a broadcast costs what a copy does,
is never held and reaches everybody. That would flatter any design with group frames. It also reads counters and not bytes, and has no rival to compare with.

## The rig

[`bench/crowd`](lost/crowd-rig.patch) gives each node a network namespace whose card ends in the rig's own process.

| option | why or why not |
| --- | --- |
| The kernel's queues | They cannot charge one kind of frame more than another in one queue, nor hold frames for a beacon. |
| The emulated radio of `tidecast cluster` | It leaves out the UDP radio with its greetings and probes, and no other program can use it. |
| **A queue in the rig, behind TAP cards** | It runs any program unchanged, earlier releases too. It needs a write for each listener, so it says when it falls behind. |

It agrees with the kernel's queue, where 16 tablets got 44 to 54 updates a second and 48 got 14 or 15.

## The limit

10 Mbit/s is 1,250 updates of 1,000 bytes a second, with no headers. If each tablet misses 5% of group frames, no design passes 1,187.
NORM's frames of 1,482 bytes hold 1,400, which leaves it 1,120.

## Results

Each tablet misses 5% of group frames. Each entry has three runs of 40 s: the slowest tablet's updates a second, and in brackets the worst p99 in seconds.
tidecast sent only copies, and was offered all that it would take. NORM 1.5.9 was offered the rate before the colon. It can read more than that in a run, by catching up.

| site | cc24e33 | this release, before group frames | NORM | NORM, offered more |
| --- | --- | --- | --- | --- |
| 16 tablets | 50, 55, 54 (2.3 to 2.8) | 56, 52, 52 (2.0 to 3.5) | 1,020: 1,014, 1,014, 1,014 (0.4 to 0.5) | 1,050: 1,059, 1,052, 1,045 (0.5 to 0.8) |
| 48 | 9, 9, 14 (4.5 to 9.9) | 12, 14, 8 (1.6 to 6.8) | 1,010: 1,046, 999, 1,006 (0.5 to 3.9) | 1,040: 1,011, 1,027, 1,031 (0.6 to 2.4) |
| 100 | 0, 0, 0 | 0, 0, 0 | 990: 1,036, 991, 983 (0.5 to 3.1) | 1,020: 927, 961, 1,015 (0.6 to over 7) |
| 3 cells of 16, two links of 4 Mbit/s between each two | 43, 56, 31 (2.5 to 4.5) | 32, 41, 54 (4.3 to 4.5) | 455: 452, 451, 450 (2.2 to over 8) | 470: 464, 465, 466 (2.3 to 3.7) |
| The same, with one link of 10 Mbit/s | 33, 40, 24 (4.8 to over 35) | 46, 31, 31 (1.4 to 4.9) | 980: 999, 973, 973 (1.2 to 8.8) | 1,020: 1,021, 1,010, 1,010 (1.7 to 3.4) |

Twelve runs shared 32 cores, which was too many. In most runs of the second and last columns the rig handed 1 to 7% of frames over more than 20 ms late, so those may be a little low.
The commands are `go -C bench run ./crowd -idle 6s -drain 6s` with `-tablets`, `-cells`, `-links`, `-link-mbit`, and `-program` or `-system norm -rate`. 100 tablets had `-norm-parity 22`.

- NORM holds about 1,000 whatever the crowd's size, and its requests take under 1% of the air. That is the rate to match.
- With 100 tablets, some tablet of tidecast's read nothing in 40 s, while copies took 76 to 87% of the air, control 9 to 17% and probes 3 to 6%.
- With 48, tidecast left 14 to 38% of the air unused, so copies are not the only loss there.
- Across cells NORM gets all of the one link that its tree uses. Twice its rate is therefore the very most that two equal links allow, and only with headers as small as its own.
  Where one link joins two cells there is nothing to win but not having to lay out the tree.

## Tuning NORM

NORM was chosen over UFTP because it has an ordered stream, where UFTP sends files. UFTP was not run. These are single runs of 20 s with 16 tablets, on a busy machine.

| tuning | offered | slowest tablet | p99, s |
| --- | --- | --- | --- |
| Its own estimate of the round trip, blocks of 128 | 10 | 5.5 | over 18 |
| The estimate capped at 10 ms | 10 | 9.9 | 0.3 |
| Its own estimate, blocks of 220 | 1,000 | 627 | over 12 |
| Capped at 2 ms, so that it repairs twice | 1,000 | 781 | over 8 |
| Capped at 10 ms | 1,000 | 950 | 3.4 |
| The same with blocks of 128 | 1,000 | 931 | 2.5 |
| **Blocks of 220, with 20 parity segments unasked** | 1,000 | kept up | 2.1 |
| Blocks of 128, with 16 | 980 | kept up, on as much air | 1.2 |
| Blocks of 64, with 8 | 950 | kept up | 1.1 |
| No loss, and no parity | 1,150 | kept up | 0.7 |

The first guess was that the size of a block would matter most. The cap on the round trip did: all of NORM's timers follow that estimate.

These figures need an operator who knows the channel's rate, loss and round trip. With its own congestion control, in the variant that tolerates loss, NORM got 505 to 639
in three runs, and 181 to 460 with the cap.

A poor access point needs another tuning again. Each of these has three runs of 40 s, on a busy machine.

| site | tuning | offered | slowest tablet | p99, s |
| --- | --- | --- | --- | --- |
| 16 tablets, `-hold 300ms` | `-norm-grtt 0` | 400 | 176 to 200 | over 31 |
| The same | `-norm-share 0.37 -norm-parity 26 -norm-grtt 300ms`, so that what is held fits the queue | 380 | 367 to 376 | 3.7 to over 7 |
| 16 tablets, `-cost 20` | `-norm-block 32 -norm-parity 4 -norm-grtt 50ms` | 45 | 44 to 45 | 1.6 to 2.6 |
| 100 tablets again, with 6 to 16% of frames handed over late | `-norm-parity 22` | 1,020 | 852 to 966 | 2.8 to over 9 |

## Later figures

These stood on the performance page until it was measured afresh.

*Figures of 9aac14f5 and c4659d6a.*

These are real nodes in network namespaces, on [emulated cells](lost/crowd-rig.patch) of 10 Mbit/s where each tablet misses 5% of group frames. No real access point has been tried.
A figure is the slowest tablet's updates of 1,000 bytes a second over 20 s, with the worst p99 in seconds. The command is `go -C bench run ./crowd` with these flags. NORM 1.5.9 also had `-system norm -rate`, and [a tuning](crowds-against-norm.md) for each site.

NORM and c4659d6a took turns for three rounds on 32 idle cores of an AMD EPYC, several sites at a time. 9aac14f5 has [later fixes](cells-among-other-links.md), and ran on a busy machine. Each figure is one run.

| flags | 9aac14f5 | c4659d6a | NORM | the most that tidecast's frames allow |
| --- | --- | --- | --- | --- |
| `-tablets 16` | 940 (0.7) | 960 (0.3), 953 (0.5), 956 (0.6) | 1,043 (0.4), 1,044 (0.4), 1,044 (0.3) | 990 |
| `-tablets 48` | 888 (0.6) | 898 (0.4), 901 (0.5), 839 (0.7) | 1,070 (1.2), 1,013 (0.4), 1,012 (0.4) | 980 |
| `-tablets 100` | 816 (0.5) | | 980 (0.4) in all three | 970 |
| `-cells 3` | 754 (3.8), 738 (1.9), **402** (5.2) | 773 (4.3), 396 (5.8), 766 (3.9) | 459 (7.8 or more), 459 (2.0), 459 (2.0) | 860 |
| `-cells 3 -links 3 -link-mbit 3` | 790 (2.6), 740 (3.4) | 759 (2.8), 770 (3.0), 733 (1.3) | 351 (8.1 or more), 349 (2.7), 349 (2.7) | 990 |

In one cell tidecast gets 83 to 92% of NORM's rate, with nothing set, and also signs, encrypts and stores. When processors are short it has fallen to half.
Across cells NORM's tree uses one link between each two. tidecast gets 2.1 times its rate or more with three links, and 1.6 with two, or [sometimes 0.9](../docs/known-issues.md).

These are single runs of 9aac14f5. The first four have 16 tablets, for whom the fourth release's copies give 47 to 49 a second.

| flags | updates a second | worst p99, s |
| --- | --- | --- |
| `-deaf 16`, so copies alone | 54.6 | 0.8 |
| `-cost 20` | 52.3 | 0.6 |
| `-hold 300ms` | 226 | 0.9 |
| `-deaf 1` | 490 | 1.0 |
| `-tablets 100 -rate 10` | 10 | 0.66 |

In one simulated run on a slightly earlier build, `scenarios/cells-800.yaml` kept every promise at 300 packets/s, with a settled p99 of 1.3 s. Each of its three cells of 100 loses two speakers.
