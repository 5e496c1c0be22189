# Orders first

## The problem

[An order overtook everything at the post](orders-overtake.md), and then took its place in the one stream. A tablet that was behind got it last. On real nodes, a boat on 40 packets/s under `--min-rate` showed 2 to 5 of
24 orders. A new tablet had 6 of 31 after 17 minutes, and a program read 1.3 GB to find them.

## Options

| option | an order costs the slow link | result |
| --- | --- | --- |
| Flood orders beside the log | One frame | Not built. It is a second store, with its own rules for three disks, branches and stolen posts. |
| A skip in the first packet of each block, and fetch that block up to the order | Up to 64 frames | A prototype's worst order took 1.9 s, and a new tablet on 100 packets/s needed 20 s for 31 orders. A link of 40 carries about one a second. |
| Sign each order's packet by itself | One frame | Not built. A mixture is as long as its longest packet, so every block with an order would take about 5% more air on every link. |
| **A skip in every packet, and fetch the order's packet with [its digests](a-digest-for-each-packet.md)** | Two frames at most | Chosen. The worst took 0.4 s, and the new tablet has 305 orders in 18 s. |

A skip in every packet is 3 bytes, which is what one in each block would have added to every mixture anyway. It also lets a reader start anywhere, and so follow a long chain in 16 places at once.
A skip stops at the start of its term. So a new post need not read the old one's packets, and a thief's skip cannot hide an honest order. That costs a reader one hop for each term.

Simulated, under a stream of 300 and with 2% loss (`TestOrdersReachTabletsThatAreEverFurtherBehind`):

| behind 40 packets/s | the worst order |
| --- | --- |
| One every 2 s | 0.4 s |
| The same for a crew of four, through a relay with no reader | 0.5 s |
| Through three such links | 1.1 s |
| Behind 200 in place of 40 | 4.2 s, while the tablet is only seconds behind |
| Five a second | 1.8 s; 2.4 s in ten minutes with 10% loss |
| 15 KB every 2 s | 1.4 s |

On real nodes the median was 0.4 s, and the worst of 60 was 2.6 s.

## What failed

The first version sent these packets ahead of the stream on every link, on the guess that one reader's 16 at a time were few. The campaign found nothing wrong with that. Then half of a levee of 60 tablets was
switched off for 40 s, under 150 packets/s, with a reader of orders on each. Each row adds one change, and gives the seconds until all were current. With no orders that is 42, and 60 is promised.

| | 1 update in 61 is urgent | 1 in 7 | all |
| --- | --- | --- | --- |
| Ahead of the stream | 57, but three promises broken | 132 | 219 |
| The governor does not count them as the tablet's progress | 58 | 124 | 411 |
| Readers halve at round numbers, and so ask for the same packets | 58 | 125 | 222 |
| Each link gives them an eighth, after a burst | 55 | 58 | 58 |

An eighth of 40 was then too little for orders of 15 KB: 18 of 26 came in time. So one run's digests are fetched only once, and a link gives at least 13 frames a second. That in turn kept four tablets behind
a link of 40 from clearing a short backlog: 131 s, with 1 in 7 urgent. So a tablet with a short backlog also limits itself. The first such rule looked only at the backlog. It left that case at 122 s, and made the boat's orders
5.4 s late, since a boat's backlog starts short too. It now also asks whether the tablet can keep up with the stream, and both cases pass.

On a levee of 200, with 1 in 7 urgent, the far end then missed `delay` while the post worked off its queue: 6.0 and 6.1 s. Current tablets were over 2.5 s behind, fetched every order, and so fell further behind.
A tablet that keeps up now waits 4 s, and four seeds give 3.4, 3.7, 4.0 and 5.7 s. So one still misses, at 21 orders a second. Waiting 5 s gave 3.4 and 3.5 s on the first two, but would make an order late by itself.
With 1 in 61 urgent, both seeds that were tried kept every promise even before that.

The ration has a price. The new tablet's 305 orders took 11 s without it.

A reader of orders was to be told the number up to which it has looked. A tablet that is behind does not know that number, and the mark has no room for it. So it is told only whether it has caught up.

## One format

Version 10 also has all that subjects, pages, files and crews' reports are expected to need, so that sites upgrade their packets once. A label has tagged fields, and an unknown tag is passed over.
The sender is in the label, where it is compressed, and is part of what makes a retry the same update. A page says where its range starts, and its last whole entry says where that ends, so an order may cut it short anywhere.
With the largest term, number and counter, a full update of 1,024 bytes leaves no byte of a packet free. The mark has 89 bytes, of the 90 that ride beside one.
[Padding](bugs/lengths-show-what-one-publisher-repeats.md) has a flag, and cost too much to use.

## The finer rules

[The manual](../docs/design/history.md#orders-first) gives the main rules. These complete them.

The node *glances* at each such packet that it lacks (`ledger/glance`). It fetches the packet with its [digests](../docs/design/packets.md#digests), which prove it, so an order costs two frames at most. They are kept
only in memory. If they do not match, it fetches the packet's block. It also fetches any packets that hold earlier pieces of the order, or that the order was compressed against.
A packet that the scheduler should bring within 2.5 s is left to that for so long, or for 4 s at a tablet that keeps up with the stream. So a current tablet fetches nothing.

Those packets come a second time with the rest of the stream, so each link rations them. They take turns with the stream's frames, but get only an eighth of the link, or 13 frames a second if that is more.
A link saves up what it has not used of that, to 10 s of its whole rate. A tablet that can keep up with the stream, and whose backlog is under 90 s of its intake, glances at one second of that intake, and then at a fortieth, so that it is still current in time.

Any packet has a skip, so a long chain need not be followed from one end. After two hops in a stretch the reader halves it, and follows both halves. It has up to 16 packets fetched at once, the oldest first.
It hears of a hole only if the first packet after the hole does not skip it. Packets before version 10 have no skips, and are read in full.
