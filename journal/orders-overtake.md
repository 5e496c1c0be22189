# Orders overtake, and publishers take turns

## The problem

The post had one queue. When the mesh carried half of what was offered, an evacuation order stood behind whatever came before it, and a
500 KB photo takes nine seconds on a link of 60 packets a second. A photo also filled the room by itself, so everybody else was refused.

`BenchmarkOrders` in `test/system/speed` shows it on real processes. One throttled link of 60 leads to the far tablet. A stream offers 120 KB a
second, and a photo comes every 15 s. Orders go out every 1.7 s by command, by one HTTP request and by one Go call. The last two do not
retry. The machine was busy with other work during all of these runs.

| post | HTTP and Go orders refused | by command: median, worst | a gauge that is not urgent: median, worst |
| --- | --- | --- | --- |
| One queue (70c0f8e) | 36 of 70 | 4.7 s, 12.1 s | the same |
| A queue for each publisher, but a begun update is finished first | 28 of 70 | not recorded | not recorded |
| The same, with packets that alternate | 0 of 140 | 1.5 s, 2.8 s | 1.7 s, 2.8 s |
| The same, with the load split among 30 publishers | 0 of 140 | 1.6 s, 2.0 s | 2.5 s, 3.5 s |

The link carried 56 packets a second in the first row and in the last two. Priority alone gains almost nothing, since the photo is the
queue. Taking turns does most of the work, and urgency adds a second once there are many publishers. The 1.5 s that remain are spent after
the update has its number, where nothing may overtake.

## Turns

Each publisher has a queue, and a count of the rounds that its bytes have used. The queue in the earliest round goes next, and the oldest
breaks a tie. A turn is four packets, or less where a round would otherwise outlast an offer's three seconds of patience.

A new queue joins the next round, not the present one. Every single HTTP request is a new publisher, so with the present round a flood of
them would starve a stream for good.

I considered serving whole updates by their virtual finishing time, as weighted fair queueing does. It finishes photos one by one, which is
better for photos. But it gives a photo its whole nine seconds in one piece once its time comes, which is the fault that I was curing. Turns
by the piece have the opposite flaw: a hundred photos would all finish at the very end. So only eight large updates are under way at once.

My first version searched a list of the queues for each update. A test that publishes 296,000 updates under keys of their own ran
for ten minutes without finishing. The queues are now in a heap.

## How thin a large update may be spread

Turns alone put no limit on how many packets lie between a large update's first piece and its last. Under a long run of urgent updates a
begun photo got nothing, and among a hundred busy publishers it got a hundredth. A reader needs every packet of that range at once, and a tablet
that has shed them has a cache of 16,384. So a photo of 900 packets, overtaken by 30,000 orders, could never be read there, and its reader
stopped for good (`TestALargeUpdateThatOrdersKeepOvertakingCanStillBeRead`). One hole anywhere in the range also costs the update.

A begun update is now owed an even pace that ends it within 8,192 packets, and goes first whenever it is behind that. For 1 MiB this is a ninth
of the air. Finishing it in one piece at the deadline would be simpler, but would hold an order up for 15 s on a link of 60.

## Bytes of what?

I first counted bytes as they were published. That is wrong once blocks are compressed, since the pace is in packets. A feed that shrinks 17
times, beside a stream of photos, then got 0.06 of the rate that it has alone. Counted as they lie in the packet, it gets 0.53
(`TestPublishersShareTheAirAndNotTheBytesBeforeCompression`; the loser is `lost/turns-by-raw-bytes.patch`). Each queue's share of the room is
measured in the same way, by its own rate of compression.

That test found a second fault. With text in its memory, the packer's sniffer now and then takes a piece of a photo for text. One such piece
switched compression off for four blocks, for every publisher, and the feed got only 0.35. Compression now rests only after four packets have
grown with none shrinking between them.

## Room

An update is let in while its own queue holds less than its share of 1.2 s. So a quiet publisher always finds a place, and no space has to be
set aside for it. An urgent queue may hold the whole 1.2 s. Only a limit of 64 MiB is common to all, and urgent updates may go to twice that.

The HTTP server has limits of its own, on memory, on requests and on connections. Stalled uploads could use up any of them before an order
reached the room. Urgent requests have a separate budget, and one connection in 16.

## Recovered updates

A rescue used to get its share of the pace by holding that share of the one queue. Its updates now have a queue of their own, whose turns are
weighted by the share. I thought of putting each into its publisher's queue, but a busy publisher is usually also the one being rescued, and
the share would then have to work inside a queue too.

With two queues, a publisher's update could pass the one before it, if that one waits as recovered. Such an offer is told to come back.

## Later figures

These stood on the performance page until it was measured afresh.

*Figures of commit 9aac14f5.*

A far tablet is behind one link of 60 packets/s. The post is offered twice that in random bytes, and a photo of 500 KB every 15 s besides. Each route sends 70 urgent orders: the command,
HTTP and Go. A quiet gauge publishes as often, and is not urgent. These are the worst figures of three runs of real nodes, on a busy machine.

```sh
go test -run - -benchtime 1x -bench Orders ./test/system/speed -order-time 2m -order-rivals 30
```

| busy publishers (`-order-rivals`) | an order's delay: median, worst | the gauge's | the link carries |
| --- | --- | --- | --- |
| 1 | 1.8 s, 4.6 s | 2.0 s, 4.6 s | 55 packets/s |
| 30 | 1.9 s, 4.3 s | 1.9 s, 4.3 s | 55 packets/s |

In two of the three runs, no order took over 2.1 s. The median on cc24e33 was 1.5 to 1.6 s.

With links that are fast until the overload begins, the worst order took 2.6 to 4.5 s on cc24e33. That is from 30 runs, side by side, of `go run ./test/audit -stories orders-overtake`.
