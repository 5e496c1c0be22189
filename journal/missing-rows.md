# Reading a block before it is whole

## The problem

Compression makes slow streams the usual case, and at 40 packets a second a block lasts 1.6 s. A node can read part of a block only while its
rank equals the number of packets that its rows mix. Once it is a row short, each later symbol brings one more row and one more packet, and it
stays short until the block ends. Requests did not help, since they wait for a block to stand still.

I measured on *slow sites*. They are eight shapes: a lone slow link, a string of six, two to four links side by side, a small ring, a long ring
and a mesh. Each runs on four radios, from 2 ms to 80 ms and from 1% to 20% loss. Cuts are 30 to 165 packets a second, and the load is 30 to 80.
On a string with a cut of 154 and a load of 62, the median delay was 0.20 s and the p99 0.88 s.

Medians jump by 10% between like runs, so the tables also give the geometric mean.

## Nacks

Two earlier trials had asked for a count of extra mixtures. A count needs a serial number, or a repeated report asks twice. But the gaps in a
node's echelon form already name packets that would each raise its rank. So a nack is a mask of those places, the answer is plain packets,
and a link remembers which it has sent. Repeating a nack is harmless, and one that crosses a resent packet costs nothing.

| 128 slow sites | kept | median p99 | geometric mean | frames a delivery |
| --- | --- | --- | --- | --- |
| Before | 126 | 1.45 s | 1.25 s | 1.557 |
| The sole supplier and the cure for false forgeries, below | 127 | 1.45 s | 1.21 s | 1.553 |
| Nacks and that cure | 127 | 1.31 s | 1.04 s | 1.565 |
| All three | 127 | 1.27 s | 1.04 s | 1.563 |

On 800 evenly spread tablets at 300 a second, p99 fell from 0.53 s to 0.46 or 0.47 s. Flat out, the share did not move.

| variant, on 64 sites | geometric mean p99 | verdict |
| --- | --- | --- |
| Nacks, at most four places | 0.98 s | |
| Counts of mixtures, with a serial number | 0.98 s | The same gain, with more state |
| No limit on the places | 0.99 s | Taken |
| Ask the neighbour with the most room, in place of taking turns | 0.99 s | Taken: it needs no state |
| Ask the one that brings the most | 1.03 s | |
| Wait half a round trip | 0.96 s | Not taken: 2% more frames on uneven days |
| An answer does not raise the link's usefulness | 1.01 s | |
| Answer before other symbols | 1.91 s, and 14 sites broken | On a ring there is always a gap, and the near side carried everything |

Waiting only the chosen neighbour's round trip gained 0.02 s behind a slow shortcut, and lost two of eight sites that have three lossy paths.

## A sole supplier mixes one row more than its peer has

Symbols that wait at a link all mix the newest packet, so a queue has the same effect as a missing row. A mixture of the sender's first *k* + 1
rows is sure to help a peer whose rank is *k*, so that rule needs no state. The receiver says who its sole supplier is, since only it knows.

| 64 slow sites, flat out | kept | mean share | geometric mean p99 |
| --- | --- | --- | --- |
| Leave out only as many rows as symbols are queued | 63 | 0.936 | 2.26 s |
| One row more than the peer has, where gains pass one for one (taken) | 63 | 0.941 | 2.17 s |
| The same on links that thin | 53 | 0.878 | 2.02 s |

The last fails on rings. Both sides begin as sole suppliers, both send the block's first half, and neither ever sends the second.

I also had every link remember how far each earned symbol need mix ([the patch](lost/mixing-only-what-was-earned.patch), on 5bda50c). Slow sites
gained 3%, but the mean share of 80 sites flat out fell from 0.954 to 0.945. Mixing further is what makes two links' symbols differ.

A wary node has a sole supplier too, and I had missed that. Its requests trail the stream by a round trip, so it read nothing until each
block ended. With a forger that never stops, 6 of 80 runs were over a second behind at the moment of measuring. With the rule, none of 160 were.
Over 72 forged sites, the mean of the worst lag fell from 1.25 to 0.92 s.

## A link into a dead end has no quota

With the pace a few per cent over a lone link's rate, every block stood one or two symbols short while newer blocks went ahead of its repair.
One tablet behind a link of 297 stayed 500 packets behind. Being a sole supplier is not enough to drop the quota, as the rings above show.
So a node says when it is a *dead end*: all its other links lead to dead ends. That is exact for trees, and is never true on a loop.

| geometric mean p99 | before | no quota | and it reports a shortfall |
| --- | --- | --- | --- |
| 12 slow strings, flat out | 1.91 s, at a share of 0.941 | 1.26 s, at 0.967 | 1.27 s, at 0.967 |
| 16 fast chains, flat out | 1.47 s | 2.57 s | 1.33 s |
| 12 chains under uneven loads, mean lateness | 2.29 s | 1.75 s | 1.72 s |

With no repairs the governor saw no shortfall, and let a queue stand. So such a link reports how far the pace is over its rate. My first version let
the post call itself a dead end. The flag then went round rings, and halved their rate.

A cluster with loops behind one link is not a dead end, and still has the fault while the pace is too high.

## An honest missing row is no forgery

A node dropped a block and turned wary if it had enough rows for the post's head and could not decode for 1.5 s. A node that is one honest row
short meets that test whenever data outruns word of the head by a packet. Now the timer starts again whenever the head passes all that the
rows mix. Only junk mixes packets that the post never makes.

## What is left

- The median p99 of slow sites is about 1.1 s, and the aim was 0.9 s. At 80 ms a hop, and on long rings, the mark arrives after the data, so
  the scheduler does not set the delay there.
- Behind a slow shortcut on 800 tablets, p99 is 0.60 to 0.64 s, and the aim was 0.57 s. The rank alone needs 0.42 s for its 76 hops.
