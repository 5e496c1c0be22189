# A window for each lane, and orders that can be withdrawn

## The problem

The fetcher ordered whole blocks, at least two on each lane, and could not take an order back. On a link that the stream fills it gets one frame in a
hundred, so two blocks are five minutes of a link of 40. A packet that came by another way cleared the order and made room for the next, while
its first copy stayed in the queue. Seed 5001800 had 130 s of such packets on one link.

[Five rules](one-way-for-history.md#orders-that-cannot-be-taken-back) had grown round that. A relay held back orders for what its scheduler was bringing. Only three
orders could be placed on a full link. A block that a later one had passed was ordered again. A relay divided orders among holders. And it moved them when a link stopped.

## Options

| option | outcome |
| --- | --- |
| Let the sender pull the next packet when its link is free | Not built. Relays would have to keep the packets that they pass on, and the link would need a way to wake the fetcher. |
| Let queued packets expire | Not built. No one life suits a triangle and a line of 30 hops, and a loss then needs a signal of its own. |
| Route each packet downhill at every hop, with no lanes | Not built. A narrow bridge beside a wide one is never downhill, which is why there are lanes. |
| Withdrawal alone | Not built. It empties the stale queues, but a reader still waits for a whole block on a slow lane, so three of the five rules stay. |
| **A window in packets for each lane, and withdrawal** | Chosen. All five rules go. |

A lane may have on order what it brought in its last round trip and 0.7 s, and 16 packets more. If packets come sooner than that, the window grows, and
if later it shrinks, so the narrowest link ends with about 0.7 s of queue. A block is split among lanes by their room, which is what the relay's division did, but for paths of any length.

The round trip is summed from the links' own measures as the search returns. Measuring it on the lane would count the queue that earlier lanes had built, and each new lane would then lengthen it.

Background orders used to be held back at each relay while others were open. They now aim at 0.1 s of queue, and dwindle by themselves wherever others have built 0.7 s. That took
a flag off the wire and a state out of every order. Behind a link of 400 under a stream of 300, the reader gets 99 a second of the 100 that are left, as before.

## What it gained

All figures are simulated, with `TIDECAST_LONG=1 go test -v ./internal/lab/sim -run` and the tests that [the table below](#later-figures) names.

| case | before | after |
| --- | --- | --- |
| Three separate paths, as a share of the max-flow | 97% | 97% |
| Four links, of which one leads to a holder | 94% | 95% |
| History beside a live reader, in packets a second | 738 | 776 |
| The same behind two others that were away | 30 | 43 |
| Four tablets behind one link, for 60 s of history | 62 s | 62 s |
| The worst of eight drawn sites of 40 tablets | 75% | 96% |
| Frames for each update on those sites | 3.6 to 15.2 | 3.6 to 14.5 |

The price is more, and smaller, orders. On one wide site an update costs a quarter more frames. Where a fast and a slow lane share the work, a reader gets
its updates in lumps of up to 2 s.

With nothing else changed, four of the eleven failing campaign seeds that were thought to be history's passed. The others had [another cause](pressing-for-a-gap.md), or were not history's.

## What went wrong on the way

- **Each search opened a new lane on the same path,** once the holder had gained a packet. Eight lanes of 16 packets were 5 minutes of a starved link again. A search now carries a hash of its
  path, and a lane on a known path is brought up to date.
- **Orders shrank to a packet or two.** Each is a frame, and an acknowledgement, at every hop. Room under a quarter of the window now counts as none. On two wide sites that gave 87% and 89%
  of the max-flow, from 83% and 87%, for a tenth fewer frames.
- **Lanes that were all slow ordered each other's packets.** Two links of 38 packets/s brought 52 to 63 that were new (seed 9008007). A packet is now ordered again only if it is later than the
  other lane would be, and they bring 60 to 72.
- **I then tried ordering again sooner,** at 1.6 s and at once for a lane that looked slow, to smooth those lumps. In six runs the reader's first minute fell from 251–277 updates a second to 224–272.
- **A lane was brought up to date from a search that had not ended.** The search then chose another way, and a lane of 245 packets/s became one of 14 for 13 s. Only a finished search changes a lane now.
- **A block of many lanes hides a forger,** who spoils all of them. After a forgery each block comes by one lane for a minute.
- **A withdrawal can arrive after a new order for the same packets,** which would then never come. Both carry a serial number.
- **I withdrew a node's own order once it could read the packets.** But the readers' cache may have a block that the log wants. It is now withdrawn only once the log has them.

## What is left

A relay and the tablet behind it may order the same packets on different links of the relay's. That is probably most of the tenth that seed 9008007 still wastes. Letting one order wait on
another would cure it, but two nodes could then wait for each other.

## A loss that outlived its first packet

Seeds 147 and 264 of `TestWhatAnyNodeInReachHoldsComes` waited for over a minute beside holders. Blocks now come in parts, so a node can gain the first packets of a stretch that it has noted as lost. It then searched for a packet that it
held. A holder joins nobody's round, so whenever a neighbour began a higher one, its own never ended, and its patience doubled. A loss is now dropped once the node holds its first packet. All of 1,000 seeds pass.

## A bound on the wait for a late packet

A late packet is ordered on another lane only after that lane's own wait. Unbounded, that once slowed a reader to 4,992 updates in 20 s, where 5,100 are due. With the extra wait capped
at 0.7 s it got 5,824. Three other timings of that test gave 5,824 or more either way. Whether the cap brings back duplicates between slow lanes was not measured.

## The finer rules

[The manual](../docs/design/history.md) gives the main rules. These complete them.

The tablet also jumps, with no reader asking, if it has stood for 3 s at packets that a neighbour has shed, or if it is far behind and a third
of its links lead to such neighbours. The scheduler can only take what a neighbour holds. The fetcher can go further.

It jumps in two more cases. One is a reader's backlog of over 2,048 packets and 10 s whose packets are under a third full, since the fetcher puts several of those in a frame and the scheduler only one.
The other is a reader whose cursor is over 2,048 packets ahead, as on a tablet with an emptied disk. The tablet estimates that place from the updates in its latest packets.
If the scheduler then leaves almost no frames, what it has skipped goes first, a block at a time, whenever the live run is within half a second of the mark.

Nobody waits for the third kind, so it is fetched in the *background*. Its window allows 0.1 s of queue in place of 0.7 s. On a link where a reader's orders
keep 0.7 s queued, background packets therefore come too slowly to keep their window open, and it shrinks to a packet or two. So a tablet that is only filling its
disk does not slow a reader on another tablet behind the same narrow link. Resends on lossy links can shrink the window too, so a lane whose window has been under four packets for 20 s allows 0.35 s from then on.

Until the state is exact, what other readers wait for is in the background too. The post never fetches there, and nor does a witness that must fill its gaps before it can give receipts.

## Later figures

These stood on the performance page until it was measured afresh.

*Figures of commit 9aac14f5.*

Each row is simulated: `TIDECAST_LONG=1 go test -v ./internal/lab/sim -run` with these arguments. History is *shed* when a tablet has deleted it to make room.

| case | result | test |
| --- | --- | --- |
| A reader from `latest`, on a tablet with a long backlog | Live in 1.0 s, or 1.4 s behind others that were away | `LiveSoonAfterLinking` |
| The same behind a link of 400 packets/s, under a stream of 200 | In 90 s it also gets 17,000 updates of history, newest first, on a small disk too | `NewestFirst` |
| A reader in order, on a tablet that was away for 27 s from a full cut of 300 | 294 to 297 updates/s, from 60 to 100 s after its return | `IsABacklog` |
| The same after 120 s away | 293 to 299, while the post slows to about 275 | The same |
| Shed history, over three paths | 97% of the max-flow | `CrossesOnAllPaths` |
| Shed history, on eight drawn sites of 40 | 94% of the max-flow or more, at 4 to 15 frames for each update | `WideSites -history-sites 8` |
| Four tablets behind one link all need the same 60 s of history | It takes 62 s | `CrewBehindOneLink` |
