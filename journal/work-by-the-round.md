# Working by the round, and not by the packet

## The problem

At 600 packets a second, a relay and the post were each to take half the processor time of cc24e33. The rooflines are 12 and 40 µs a packet.
No benchmark had a tablet that relayed, so `BenchmarkRelay` runs five processes in a chain on loopback:

```sh
go test -run - -benchtime 1x -bench 'Relay|Cost' ./test/system/speed -cost-rate 600 -cost-seconds 20
```

`TIDECAST_BINARY` names another build. The machines had no counters of cycles, so the shares below are samples by `perf record -e cpu-clock`.

Half of the post's time went on waking for each update: the read, the runtime's monitor, and an offer made with cold caches. The update then waited up to 33 ms for its batch.
A relay spent 21% on sending frames one at a time, 14% on signatures and 11% in the poller. It did all that three times a round, though readers get updates only once.

## What I changed

- **An HTTP stream dozes.** The press says how long updates can wait and still make their batch, and the socket's low-water mark is raised for that long. The reader needs no change.
  Just not reading would not do, since the runtime's poller wakes for each segment whether or not anybody waits. What gathers must pass admission at once, so it is at most 10 ms of the pace.
- **A fast mesh gets one batch a round.** The other two give slow links an early start, which is worth under 10 ms where the pace is ten times the load. Sites of radios keep all three.
- **A cable's frames leave as trains from 200 a second,** not 1,000. The link's meter says what is a cable.
- **The post's signatures are checked from a table** of its key's multiples, in 0.4 of the time. It takes 440 KB. Tests hold its answers to the standard library's, odd points included.
- **A tablet hashes a packet once.** The book of digests had hashed it again, which was 3% of a relay's time, and 5% flat out.

These are µs a packet on an idle machine, in three runs with all six builds side by side.

| build | the post | a witness that relays | a relay |
| --- | --- | --- | --- |
| cc24e33 | 201, 195, 179 | 64, 54, 52 | 45.6, 41.9, 39.7 |
| **All changes** | 83, 81, 73 | 47, 46, 43 | 23.4, 23.2, 21.7 |
| Without dozing | 207, 193, 161 | 40, 46, 43 | 22.6, 23.4, 22.1 |
| With three batches a round | 117, 109, 95 | 54, 54, 49 | 35.3, 32.9, 29.8 |
| Without the earlier trains | 99, 100, 104 | 56, 43, 55 | 34.9, 30.9, 36.8 |
| Without the table | 85, 87, 77 | 50, 46, 41 | 28.6, 26.9, 24.3 |

The post takes 0.41 of what it did, and a relay 0.55, which misses the half. Their wake-ups fell from 2,035 a second to 481, and from 137 to 69.

## Where it gains little

| case | cc24e33 | now |
| --- | --- | --- |
| `Cost`: the post with four links, in % of a core | 14.7, 14.1, 12.9 | 8.2, 6.2, 6.9 |
| Its worst tablet, which is a witness with a reader | 4.5, 3.8, 3.6 | 3.7, 3.6, 3.5 |
| `tidecast cluster`, 8 nodes on links of 400: the mean node, in % of a core | 5.8, 5.2, 4.5 | 5.3, 4.6, 4.0 |
| A relay flat out, in µs a packet, for a roofline of 7 | 12.8, 11.5, 10.4 | 11.0, 10.3, 10.6 |

A witness pays for two syncs a round, and for the wake-ups around them. Only fewer rounds would halve that, and every reader would wait for them.
A slow radio brings frames one at a time, so there the profile is flat, and nothing can be gathered without delay at every hop.

## What it costs

An update that comes in the last 4 ms before a batch now waits for the next. On a fast mesh, the limit on compression sees a round's packets all at once, so by arithmetic it lets through about 250 a second, not 500.

I feared that trains would have a shaped line taken for a cable. `Uneven/hub` on a busy machine carried 345 updates a second with them and 352 without, behind bursts of 16 kB. Behind 32 kB it carried 327 and 334, against 317 and 339.

## Waiting publishers, and short updates

Each call to publish is a new publisher. On the post's loop it opened and read the index's tables twice, and cleared 128 KB to start a compressed stream. Since their frames were few, 64 of them also shared one thread with the disk.
Calls now count towards more threads, a table has a Bloom filter, and a stream starts without clearing.

A short update paid for encoding a label that it did not have, and each look into the waiting room missed the cache. Those were 2% and 8% of the post's time.

| updates a second, on the idle machine | cc24e33 | new |
| --- | --- | --- |
| 64 waiting publishers, before the filter and the quicker start | 4,086; 4,277; 5,156 | 5,409; 5,473; 5,639 |
| The same, kept to one thread | | 4,388; 5,469; 4,856 |
| 100 bytes flat out, in thousands | 160, 161, 171 | 147, 153, 152 |

With every change in, the machine was no longer idle: its host held back its cores in all runs but the first of cc24e33. The 64 publishers got 6,806, 5,590 and 5,534, against 4,808, 2,925 and 3,020. So the target of 6,200 was seen once in three.
The post took 0.48 of its earlier time there, and a relay 0.59.

Short updates are not won back: they came to 122, 122 and 132 thousand, against 170, 146 and 119. I had guessed that the post's loop was their limit, but less work there made them no faster. The cause is not known.
In one trace on a busy machine, the governor kept the pace at its first plateau for ten seconds, which is the next thing to look at.

## Costs that I had suspected

These are shares of a tablet's time in `Cost`, on a busy machine. None was worth a change.

| work | share |
| --- | --- |
| Saving the number that readers may be told | 0.5 to 0.8% |
| Looking through every packet, at a tablet that has sent a report with a subject | 2% |
| The roll call, with no order to call | 0.3 to 0.4% |

In the bridges' test flat out, asking for cursors is 8% of `cot-in`'s time, and answering requests for its status 4% of the post's.
One step of the press was not timed. By arithmetic, the limits on compression and on a burst hold it to about 60 ms.

Reading short compressed updates spent a fifth of its time searching a block's sections from their start, where it now bisects. The worst gap that is left between the three ways to read is JSON:
events of 100 bytes come at 232,000 a second, against 628,000 by the command and 663,000 in Go. `encoding/json` is about a fifth of that reader's cost at the node.

## Later figures

These stood on the performance page until it was measured afresh.

*Figures of commit 9aac14f5, and of the previous release, cc24e33.*

These are five nodes on loopback, on an otherwise idle virtual AMD EPYC with 32 cores. The two versions took turns. Each figure is the median of three runs, with their range in brackets.
Each benchmark is `go test ./test/system/speed -run - -benchtime 1x -bench` with the arguments in its row. `Cost`, `Relay` and `Idle` ran side by side.

In `Mesh` and `Cost` every tablet has a reader, and compression is on, as it is by default. `Relay` is a chain with no readers, and ran the older program through `TIDECAST_BINARY`.
The runs that go flat out last 3 to 10 s, and lose about one of those while the post finds its pace.

| updates a second | now | cc24e33 | benchmark |
| --- | --- | --- | --- |
| Random updates of 1 KB, flat out, from the publisher to every reader | 35,000 (30,000 to 36,000) | 36,000 (31,000 to 36,000) | `Mesh` |
| The same, of 100 bytes | 171,000 (157,000 to 187,000) | 169,000 (164,000 to 169,000) | The same |
| One program that POSTs an update and waits for the answer | 431 (376 to 464) | 396 (375 to 424) | `Waiters` |
| 2 such programs, in all | 491 (458 to 510) | 461 (442 to 493) | The same |
| 8 | 1,780 (1,760 to 1,810) | 1,640 (1,630 to 1,680) | The same |
| 64 | 7,300 (6,900 to 7,400) | 5,000 (4,900 to 6,000) | The same |
| Publishing repetitive 1 KB lines in bulk, from Go | 29,000 (24,000 to 31,000) | 29,000 (26,000 to 32,000) | `Publish/./true/=1024$` |
| By HTTP | 26,000 (25,000 to 30,000) | 26,000 (26,000 to 30,000) | The same |
| By the command | 24,000 (23,000 to 26,000) | 27,000 (27,000 to 31,000) | The same |
| Reading them back, from Go | 520,000 (456,000 to 586,000) | 403,000 (398,000 to 482,000) | `Read/./true/=1024$` |
| By HTTP | 164,000 (155,000 to 176,000) | 150,000 (146,000 to 173,000) | The same |
| By the command | 233,000 (195,000 to 239,000) | 220,000 (212,000 to 221,000) | The same |

| cost | now | cc24e33 | benchmark |
| --- | --- | --- | --- |
| The post's processor time for a packet, at 600 packets/s | 68 µs (65 to 71) | 163 µs (151 to 171) | `Relay/evenly -cost-rate 600` |
| That of a witness that relays | 38 µs (37 to 41) | 51 µs (47 to 55) | The same |
| That of a relay | 19.7 µs (19.5 to 21.8) | 37.7 µs (36.5 to 42.4) | The same |
| The worst tablet, at 300 random updates of 1 KB a second | 2.5% of a core (2.4 to 2.6), and 38 MB | 2.7% (2.4 to 2.8), and 32 MB | `Cost` |
| The post, under that load | 6.9% (4.3 to 7.4), and 37 MB | 8.6% (8.1 to 9.3), and 32 MB | The same |
| The worst tablet, at 300 updates a second of [the mixed feed](books.md#results) | 2.1% (2.0 to 2.1), and 42 MB | 1.9% (1.8 to 2.0), and 36 MB | `Cost -feed FILE` |
| The post, under that load | 5.3% (5.0 to 5.6), and 43 MB | 9.8% (9.6 to 10.8), and 45 MB | The same |
| An idle tablet | 0.16% of a core (0.15 to 0.17), and 32 MB | 0.13% (0.13 to 0.15), and 26 MB | `Idle` |
| Its wake-ups a second | 14.7 (14.6 to 14.9) | 14.4 (14.1 to 14.5) | The same |
