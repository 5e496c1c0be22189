# Files lie in the log, in parts that are named by their hash

## The problem

A base map of 200 MB was refused. Sent as ordinary updates, it made the live stream 37 s late. A file should get 80% of what the stream leaves, keep that stream's p99 under 5 s, and resume after any restart.
[The design](../docs/design/files.md) says what was built.

## Naming the parts

| option | why not |
| --- | --- |
| Each part has the file's hash and its offset, under one publisher. The packet format had a label ready for this. | The hash must be known first, so `curl -T` could not resume. A file that changes while it is read leaves wrong parts under the true hash's counters, for good. A range must be searched for, and cannot be checked. |
| The manifest lists where the parts are | At 2 GB that is larger than a value may be, and every page of the state would repeat it. |
| **Each part is its own publisher, named by its own hash, under an index** | Chosen. The post keeps nothing of a put, and the label is deleted. |

A put of 2 GiB was killed, run again, and had its post killed. The log then held 65,602 updates: 65,536 parts, 65 of the index and one manifest. Through a takeover from a frozen post, too, no part went twice.

Readers of everything get a part with no bytes. Leaving its number out would break the gap-free order, and giving its bytes would flood every map with base64.

## Returning tablets

Nine simulated nodes have links of 300 packets a second. *Share* is the file's part of 297 less the stream, and *stale* the p99 at the worst tablet that never left.

| rule | one of six is away for 10 s of every 15: share, stale | the same, but their links are faster than the cut | the same tablet is away for 10 s of every 30: stale |
| --- | --- | --- | --- |
| Pause as late as will do | 92%, 1.7 s | 99%, 2.9 s | 32 s |
| And hold any pause for 30 s while a tablet is away | 71%, 1.6 s | 63%, 2.9 s | 1.6 s |
| And hold it only for as long as it had lasted | 92%, 1.7 s | 99%, 2.9 s | 1.6 s |
| **And forget that five times more slowly** | 90%, 1.7 s | 99%, 3.0 s | 1.6 s |

With no pause at all, one return after 18 s on a link of 200 made a stream of 100 stale by 15 s.

The first rule was a wrong guess. It leaves a backlog at the brink, and the file then runs while that tablet is away again, so each return was worse than the last. The second was set off by pauses of a moment, which come while a
returning tablet's intake is still being measured. The last helps where a tablet is away for 20 s of every 100: the 95th percentile of staleness fell from 3.2 s to 1.4 s.

## Where a promise comes first

A tablet on a link of 300 is away for 20 s, under a stream of 200 and a file of 100. It lacks 6,000 packets, which is a short backlog, so it must be current in a minute. With the file paused it gains 100 a second, or 5,700 in the 57 s that it aims for.
The rest comes out of the stream, which was 6.3 s stale. Letting the stream go on would make only that tablet late, but would break its promise, so we did not.

Nor can a file get 80% of the link less the stream, where tablets that are the cut keep leaving. One that is away for a fifth of the time takes in 240 a second, which leaves 40 and not 100. On real nodes the file got 42.

## What the campaign found

Of 600 seeds with files, none gave a reader wrong bytes. One failed because the simulator's reader gave up at a hole that was about to be mended. In one, a post whose reads had failed sent a part twice; it now waits for the hole to be mended. Files make every trial read the state, and that found [an older hang](bugs/state-waits-for-a-failing-post.md).

## Speed and memory

On a LAN a put is as fast as any stream, by every interface. Reading was the gap: over HTTP it took twice as long as in Go. The benchmark's own large heap had hidden the collector, which in a node runs every 4 MB.
Reusing the buffer of packets in which no update ends took a node's time for 200 MB from 4.1 s to 3.3 s, and sizing the list of pieces at once to 3.0 s. `GOGC=400` gave 2.1 s, but would cost every tablet memory.

A tablet with 200,000 subjects peaked at 113 to 117 MB. Less room for garbage, with no list of all subjects for a new reader, gave 96 MB on a fast link and still 113 on a slow one. Giving the table its own small reader of history
brought that to 97. The post stays at 130 to 140 MB under a flat-out load, of which 73 are there with no subjects. Compressed leaves would shrink the table's 45 MB, and were not tried.

## Changing the minimum rate

| where the operator's word is kept | why not |
| --- | --- |
| In the post's folder | A takeover would bring the slow tablet back. |
| Spares copy it from the pulse | That is unsigned, and a post's changed flag could not be told from a stand-in's old one. |
| As a subject | Every reader of everything would get it, and a site with no subjects would get pages. |
| **As a fact that the post signs** | Chosen. Every node has it before a new term opens, and a thief's falls with its term. |

## What a pause does not cure

If a returning tablet's own links are the cut, pausing the parts may not be enough. On a link of 300 with a stream of 200, that is so after 18 s away. The stream then slows for it, where without the file it would have after 28 s.
A late tablet that reads a file also fetches some of what lies between its parts: 400 packets after each, and whatever its fetcher has brought ahead by then.

## Edge cases

- `get` writes to a hidden file `.tidecast-…` beside its path, and renames that once its SHA-256 is right. It outlasts a restart of its node, and a second run goes on from where the first was.
- If the file is replaced meanwhile, you get all of the old version or all of the new.
- Several files take equal turns. Files also pause while a tablet that has returned needs the room to catch up.

## Later figures

These stood on the performance page until it was measured afresh.

*Figures recorded in commits 8652235d to b8ddcd65.*

In the simulator, nine nodes have links of 300 packets a second, and a [file](../docs/operating/files.md) is put that would take 150 s of what the stream leaves. Staleness is the p99 at the worst tablet that never left.

| site | stream | the file's share of what is left | staleness |
| --- | --- | --- | --- |
| Still | 200 | 100% | 0.6 s |
| One of six tablets is away for 10 s of every 15 | 150 | 88% | 1.7 s |
| One tablet is away once, for 20 s | 200 | 68% | 6.3 s |

These are real nodes on shaped links, on an overloaded machine of 32 cores. The time is from `file put` to the end of `file get` two hops away, where the stream's delay is measured too.
The first two rows were recorded by commit 0f5d36f4: one run of `tools/latecomer/measure.py PROGRAM file 200 400 100 0`, and three with 5 as the last number. The third is one earlier run.

| site | link, stream | file | time | share | the stream's p99 |
| --- | --- | --- | --- | --- | --- |
| Still | 400, 100 | 200 MB | 667 s | 98% | 1.8 s |
| One of five tablets is down for 10 s of every 15 | 400, 100 | 200 MB | 801 to 806 s | 80.8 to 81.3%, where those tablets can take in 82% | 1.8 to 3.2 s |
| One tablet is down for 20 s of every 100 | 300, 200 | 20 MB | 467 s | 42%, or all that it can take in | 3.8 s |

On unshaped links, the post and the reading tablet peaked at 75 to 82 MB for a file of 200 MB, in one run. For 2 GB they peaked at 92 to 107 MB, in two.
