# Against GossipSub and JetStream

The goal was twice the better peer's rate, as the geometric mean over four sites of 48 nodes, with everyone charged the same
air time for the same bytes. It was missed at first, with 1.87, and [later met](#with-shorter-frames-and-on-loops). bench/README.md has the rules. Rates are in updates a second, on an AMD EPYC
that was busy with other work. tidecast's are from the commit that [taught its meter about bytes](air-time-by-the-byte.md).

| Site | Cut | Widest tree | By the byte: tidecast, GossipSub, JetStream | By the frame: the same |
| --- | --- | --- | --- | --- |
| spread | 625 | 221 (35%) | 672, 396, 302 | 620, 304, 229 |
| bridges | 356 | 139 (39%) | 372, 185, 189 | 343, 141, 143 |
| tight | 300 | 75 (25%) | 310, 139, 102 | 297, 96, 77 |
| mixed | 320 | 141 (44%) | 345, 209, 192 | 318, 157, 146 |

| Rule | Over the better peer |
| --- | --- |
| Everyone pays by the byte | 1.87 |
| Everyone pays a frame for an update | 2.35 |
| The peers pay by the byte, and tidecast 1,400 bytes for any frame | 1.74 |

With the post [steering by queues](queues-at-links.md), at f7043e0, the three means are 1.85, 2.36 and 1.75: `bridges` gained and `tight` lost.

In frames no tree carries half the cut. Charged by the byte, JetStream's one tree carries 53% of that cut on `bridges` and 60%
on `mixed`.

## What a byte costs

The first comparison was the last row: 1.81, against peers less well tuned. It cannot be said to hold a peer back, but it is two
rules, not one. I guessed that one rule would bring 15% and meet the goal. With the meter as it was, the product instead
fell to 43% of the cut on `tight`. Mended, it gains 7%, because its frames are nearly full: a mixture's has about 1,285 bytes
for 1,024 of the application's, where a peer's update costs about 1,060.

| Of a mixture's frame | Bytes |
| --- | --- |
| The update | 1,024 |
| Coefficients | 64 |
| The block's one signature, which lengthens every mixture of it | 64 |
| The packet's header, the seal, ack, pulse and report | about 133 |

So no scheduler closes the gap: the cut holds 1.09 such frames for each full one, and tidecast gets 1.03 to 1.08. Frames of
1,200 bytes would, by arithmetic. That means taking the signature out of the packets, and gains nothing where all frames cost the same.

A frame for each of a peer's datagrams was not built: QUIC's acknowledgements would cost as much as data, and TCP has no
datagrams to count. By the frame, the peers instead pay by the byte at 1,060 to a frame, which leaves their small messages cheap.
GossipSub ran only one tuning a site under that rule, so 2.35 may be some percent high. Three searches of `spread` gave it 317, 304 and 291.

## What counts as keeping up

A p99 under 5 s is not enough in a short run: JetStream's defaults at 103 on `tight` had a p99 of 3.1 s over 20 s while
falling behind by 12%. So the median delay may also grow by no more than 1% of the time. That still lets any system
pass at up to 1% over its capacity, and tidecast once scored 626 on a cut of 625.

Delay counts from the offer, for everyone, so a system that is slow to reach its pace pays for the pile. That held an
earlier tidecast to 278 on `tight`: at 286 its delay was falling, but its p99 was still 5.3 s. It now [opens at a higher
pace](admission.md).

## JetStream

| Tuning, on `tight` | Rate |
| --- | --- |
| Defaults: files, automatic compression, one update a message | 91 |
| 16 updates a message, in memory, no compression | 101 |

Those are trials of 20 s. In full trials the second row is within 1% of all that the tree's narrowest link holds, on all
four sites, so nothing is left to tune, and it was not short of CPU. Its process woke at most 5.2 ms late at the 99th
percentile. Batches also made it cheap to run: single updates at 270 a second on `spread` took 68 s of CPU in a 31 s run.

## GossipSub

The first guess was that GossipSub cannot beat a tree. With four neighbours and a mesh of six it floods, and a flood
keeps up only while some tree of links can carry everything. That held for one topic, whatever else was changed.
Trials of 20 s on `tight`, to 5%, where a tree holds 103. "Lean" is no signatures and no anti-spam caps.

| Tuning | Rate |
| --- | --- |
| Defaults | 83 |
| Queue of 256 | 83 |
| Lean, queue of 8 | 95 |
| Lean, queue of 256 (172 on `bridges`, 175 on `mixed`, 288 on `spread`) | 95 |
| The same, 8 updates a message | 99 |
| Lean, pull only, heartbeat 100 ms, one round of gossip | 95 |
| Lean, pull only, heartbeat 200 ms, one round, 4 updates a message | 95 |
| Lean, pull only, heartbeat 200 ms, ten rounds, queue of 4, 2 updates a message | 90 |
| Lean, mesh of 2, heartbeat 200 ms, two rounds | 90 |

The guess was wrong for many topics. Each topic draws its own mesh, so dealing the stream over topics with meshes of two
or three neighbours spreads it over all the links, and gossip joins a mesh's pieces. Stopping at one topic would have
given a mean of 2.04, and a goal wrongly met.

These are single lean trials of 20 s. Each cell has the rate offered, and "ok" or how fast the delay grew in seconds a
second. "Stuck" means that a prefix was still over 5 s behind at the end. Unless a row says otherwise it has 128 topics,
2 updates a message, one round of gossip and a heartbeat of 1 s.

| Mesh | Other options | tight | bridges | mixed | spread |
| --- | --- | --- | --- | --- | --- |
| 0 | `batch=4 heartbeat=200ms queue=2048 topics=1` | 130 stuck | 200 stuck | 220 stuck | 360 stuck |
| 2 | `batch=1 heartbeat=800ms queue=2048 topics=256` | 140 0.07 | 192 0.07 | 210 0.08 | 400 stuck |
| 2 | `batch=4 dontwant=false heartbeat=600ms queue=2048` | 130 stuck | 200 0.08 | 220 0.18 | 360 0.01 |
| 2 | `batch=4 heartbeat=600ms queue=2048 topics=32` | 130 stuck | 200 0.08 | 220 0.16 | 360 0.03 |
| 2 | `gossip=3 heartbeat=600ms queue=2048` | 130 stuck | 200 stuck | 220 stuck | 360 0.01 |
| 2 | `gossip=3 queue=256 topics=32` | 110 ok, 130 stuck |  |  |  |
| 2 | `heartbeat=1500ms queue=256` | 140 0.05 | 210 stuck | 210 0.03 | 340 stuck |
| 2 | `heartbeat=300ms queue=2048` | 130 0.14 | 200 0.14 | 220 stuck | 360 ok |
| 2 | `heartbeat=400ms queue=256 topics=32` | 110 ok, 130 0.08 |  |  |  |
| 2 | `heartbeat=600ms queue=2048` | 130 0.09 | 200 stuck | 220 0.19 | 360 ok |
| 2 | `heartbeat=600ms queue=256` | 140 0.16 | 210 stuck | 210 ok | 340 ok |
| 2 | `queue=256` | 140 0.06 | 210 stuck | 210 0.10 | 340 0.03 |
| 2 | `queue=256 topics=32` | 110 ok, 130 ok |  |  |  |
| 3 | `batch=4 heartbeat=300ms queue=2048` | 130 0.12 | 200 0.10 | 220 stuck | 360 ok |
| 3 | `gossip=3 queue=256` | 140 0.07 | 210 stuck | 210 stuck | 340 0.01 |
| 3 | `gossip=3 queue=256 topics=32` | 110 ok, 130 0.02 |  |  |  |
| 3 | `heartbeat=200ms queue=2048` | 140 stuck | 192 0.07 | 210 0.16 | 400 stuck |
| 3 | `heartbeat=2s queue=256 topics=32` | 110 ok, 130 0.03 |  |  |  |
| 3 | `heartbeat=300ms post-degree=2 queue=2048` | 140 0.07 | 192 0.06 | 210 0.13 | 400 stuck |
| 3 | `heartbeat=500ms queue=256` | 140 0.11 | 210 stuck | 210 0.13 | 340 ok |
| 3 | `post-degree=2 queue=2048` | 140 0.12 | 192 0.10 | 210 0.17 | 400 stuck |
| 6 | `batch=4 post-degree=2 queue=2048 topics=32` | 140 stuck | 192 0.06 | 210 0.08 | 400 stuck |

Full trials then showed what 20 s could not. A prefix would stop for good, well below capacity: at 169 on `bridges`, and
at 172 on `mixed`. It happened about when the one-minute backoff of pruned neighbours runs out and meshes change. The
likely cause is that a neighbour that joins a mesh is neither sent nor told of what came just before. With a backoff of an
hour those two tunings reach 185 and 194.

| Full trials, lean | tight | bridges | mixed | spread |
| --- | --- | --- | --- | --- |
| One topic, 8 updates a message | 99 | 184 | 187 | 293 |
| Mesh of 2, heartbeat 1 s, backoff 1 min | 130 | 178 | 210 | 272 |
| Mesh of 2, heartbeat 1 s, backoff 1 h | 128 | 182 | 203 | 306 |
| Mesh of 2, heartbeat 600 ms, backoff 1 min | 123 | 167 | 204 | at least 366 |
| Mesh of 2, heartbeat 600 ms, backoff 1 h | 122 | 185 | 200 | 380 |
| Mesh of 3, heartbeat 300 ms, 4 updates a message, backoff 1 h | 112 | 182 | 194 | 347 |

Meshes are drawn afresh in each trial, and one unlucky draw ended a search: 82 on `tight` by the frame, where another search gave 95.
GossipSub now gets two draws at each rate, and tidecast, which is deterministic, one. That and more tunings took the last rule's mean from 1.81 to 1.74.

| Two draws, lean, mesh of 2, backoff 1 h | tight | bridges | mixed | spread |
| --- | --- | --- | --- | --- |
| Heartbeat 1 s | 133 | | 209 | |
| Heartbeat 600 ms | | 185 | | 388 |
| Heartbeat 600 ms, two rounds of gossip | | | | 396 |
| Heartbeat 400 ms, two rounds of gossip | | | | 374 |
| Heartbeat 1 s, 256 topics, one update a message | 139 | | | |
| Heartbeat 800 ms, 256 topics, three updates a message | | 182 | 209 | |

The default command runs the four that were first to a site's best. More tuning would probably find a few percent more.
GossipSub's best has little in common with its defaults, and it has no repair: one missed message stops a prefix.

## With shorter frames, and on loops

[Shorter frames](bytes-of-a-frame.md) and the scheduler that learns its quotas took the four sites to 2.20 by the byte. The peers' figures for those
are as above. A ring and a lake were added, each its layout's first seed, drawn before any result. The mean of all six is 2.16.

| Site | Cut | By the byte: tidecast, GossipSub, JetStream | Over the better peer | By the frame: the same |
| --- | --- | --- | --- | --- |
| bridges | 356 | 444, 185, 189 | 2.35 | 352, 141, 143 |
| mixed | 320 | 403, 209, 192 | 1.93 | 313, 157, 146 |
| spread | 625 | 787, 396, 302 | 1.99 | 615, 304, 229 |
| tight | 300 | 362, 139, 102 | 2.60 | 298, 96, 77 |
| ring | 79 | 76, 45, 53 | 1.43 | 77, 36, 40 |
| lake | 479 | 534, 179, 163 | 2.98 | 459, 128, 124 |

No design can double JetStream on a ring, where one tree carries half the cut. But this ring's links hold about 96 of our updates a second, and flat out
the post takes 90. At a steady offer of 80 its delay still grows within the 40 s that are judged. A block takes 0.8 s to make and the lag is near the most
that the governor allows, which is the likely cause. The lake also scores a tenth under what its bytes allow.

The ring's links carry 40 frames a second, so JetStream's batches of 16 took over 5 s to cross 24 hops. Batches of 2, 4 and 8 gave 52, 52 and 53. On the lake
2, 4, 8 and 16 gave 157, 157, 161 and 163. GossipSub's six tunings on the ring gave 44 or 45, and its eight on the lake 155 to 179. By the frame it ran one on each.

## Left out

Only seed 1 at 48 nodes was run, and the peers were not run with a fixed cost for each datagram.
GossipSub's peer scoring and partial messages were not tried, nor JetStream streams
striped over several trees, which would need a global plan for each site.

## On a real feed

The feed was the mix of [compressing blocks](compressing-blocks.md), and everyone paid by the byte. Each peer got one brotli stream at quality 9, and its tunings from above.
Rates are updates a second, to within 3%, from a busy machine.

| site | GossipSub | JetStream | tidecast | over the better peer |
| --- | --- | --- | --- | --- |
| `tight` | 1,857 | 1,437 | 6,900 or more | 3.7 |
| `ring` | 638 | 737 | 1,300 | 1.8 |

tidecast's figures are single trials at chosen rates, not finished searches. On `tight` 6,900 was the highest tried. On `ring` 1,550 failed on drift and 1,700 passed, and a
search under the earlier governor had stopped at 1,078, so the drift test is noisy there. JetStream's messages of 16 KB kept up at no rate on the ring.

About 1.45 of each ratio is the codec, which a peer's application could use too.

## Later figures

These stood on the performance page until it was measured afresh.

The score is in updates a second; [the bench](../bench/README.md) has the rules. Where one tree carries over half the cut, no design can double a tree's rate.
The commit below is tidecast's. The peers' scores come from earlier runs on the same links.

*Figures of commit 9aac14f5.*

**Everyone pays by the byte: 2.24×**, as the geometric mean.

| scenario | nodes | cut | one tree carries | tidecast | GossipSub | JetStream | over the better peer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| bridges | 48 | 356 | 39% of it | 444 | 185 | 189 | 2.35× |
| mixed | 48 | 320 | 44% of it | 397 | 209 | 192 | 1.90× |
| spread | 48 | 625 | 35% of it | 795 | 396 | 302 | 2.01× |
| tight | 48 | 300 | 25% of it | 362 | 139 | 102 | 2.60× |
| ring | 48 | 79 | 50% of it | 94 | 45 | 53 | 1.77× |
| lake | 48 | 479 | 25% of it | 546 | 179 | 163 | 3.05× |

**Everyone pays a frame for an update: 2.43×**, as the geometric mean.

| scenario | nodes | cut | one tree carries | tidecast | GossipSub | JetStream | over the better peer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| bridges | 48 | 356 | 39% of it | 346 | 141 | 143 | 2.42× |
| mixed | 48 | 320 | 44% of it | 313 | 157 | 146 | 1.99× |
| spread | 48 | 625 | 35% of it | 622 | 304 | 229 | 2.05× |
| tight | 48 | 300 | 25% of it | 301 | 96 | 77 | 3.14× |
| ring | 48 | 79 | 50% of it | 77 | 36 | 40 | 1.93× |
| lake | 48 | 479 | 25% of it | 443 | 128 | 124 | 3.46× |

**The peers pay by the byte, and tidecast 1,400 bytes for any frame: 1.80×**, as the geometric mean.

| scenario | nodes | cut | one tree carries | tidecast | GossipSub | JetStream | over the better peer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| bridges | 48 | 356 | 39% of it | 346 | 185 | 189 | 1.83× |
| mixed | 48 | 320 | 44% of it | 313 | 209 | 192 | 1.50× |
| spread | 48 | 625 | 35% of it | 622 | 396 | 302 | 1.57× |
| tight | 48 | 300 | 25% of it | 301 | 139 | 102 | 2.17× |
| ring | 48 | 79 | 50% of it | 77 | 45 | 53 | 1.45× |
| lake | 48 | 479 | 25% of it | 443 | 179 | 163 | 2.47× |

Measured by `go -C bench run .` on linux/amd64: the highest steady rate of 1,024-byte updates at which every node keeps up for 40 s with p99 under 5 s.
