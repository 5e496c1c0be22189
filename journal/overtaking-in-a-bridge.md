# Overtaking in a bridge

**Decision.** A bridge keeps its backlog to itself, and gives the post only about half a second of it. It sends urgent and large messages as
separate publishers, lets subjects take turns, and replaces positions that have had to wait.

## The problem

The post lets urgent updates pass, but keeps each publisher's order, and a bridge was one publisher with 16 MiB in flight. With the mesh carrying
half of what was offered, an order waited behind everything that the bridge had read before it.

## What each part gains

`go test ./test/system/bridges -run Overloaded -v -overload 60s` runs four real nodes in a row, with one link of 60 datagrams a second. It offers 90
messages of 1 KB a second that cannot be compressed, a 500 KB photo every 15 s, and 36 orders. For CoT the small messages are the positions of
100 units. Each row is one run from a cold start, on a busy machine, with the same nodes. The window then grew twice as fast as it does now.

| Bridge | MQTT order: median, worst | Quiet gauge: median, worst | CoT chat: median, worst | Oldest position |
| --- | --- | --- | --- | --- |
| As it was | 28 s; half never came | 28 s; half never came | 29 s; 22 never came | 55 s |
| All parts | 2.1, 5.8 s | 4.0, 9.1 s | 2.2, 5.8 s | 19 s |
| With a fixed window of 8 MiB | 1.9, 5.8 s | 29 s; 22 never came | 1.9, 5.7 s | 55 s |
| Without turns | 2.1, 5.8 s | 27 s; 23 never came | 2.0, 5.7 s | 18 s |
| Without a publisher for large messages | 1.3, 5.9 s | 12, 24 s | 2.2, 5.7 s | 19 s |
| Without replacing positions | 2.3, 5.9 s | 4.4, 15 s | 2.3, 5.7 s | 57 s |

"Never" is by 15 s after the last order. Each loser is one constant or condition in `queue.go`. The worst orders all came in the first 20 s, while
the post was finding the cut and had let several seconds of packets into the mesh. No bridge can pass those.

## The window

Once a message has its counter it can be neither passed nor replaced, so little should be at the post. But a fixed window of 16 KiB carried only 150
messages a second on loopback, since receipts come ten times a second. So the window follows the time that the post says each update waited:
it grows under half a second, and shrinks over that. The whole time to acceptance would be the wrong signal. Another publisher can fill the mesh's
queues, and the bridge would then give up its share.

The 19 s came from the window. It grew while the post was overshooting, and the surplus then sat in the post's waiting room.

| For each byte accepted | Oldest position, in 45 s from a cold start |
| --- | --- |
| Grow by 1, shrink by 1/2 | 19 s |
| Grow by 1, shrink faster the longer the wait | 25 s |
| **Grow by 1/2, shrink by 1/2** | 12 s |
| Grow by 1/4, shrink by 1/2 | 12 s, and slower to take up a burst |

Shrinking faster was the first guess. It cannot take back what is already at the post.

A slow window seemed to be why a burst of 30,000 messages goes more slowly than it once did, so we tried growing by 2 while the post's wait is under 50 ms.
These are three alternate runs each from a cold start, on a very busy machine. The last column is two runs of 45 s in the overload.

| Window | MQTT, a second | `cot-in`, a second | Oldest position |
| --- | --- | --- | --- |
| **Grow by 1/2** | 3,200 to 4,100 | 6,800 to 11,200 | 12 and 14 s |
| Grow by 2 while the wait is slight | 4,300 to 6,800 | 7,000 to 10,200 | 12 and 23 s |
| Always 8 MiB | 5,200 to 6,600 | 9,600 to 10,800 | |

The post does not make updates wait while it overshoots, so a slight wait is no sign of room. Even a window that is always open gains little. The cost is in the first seconds only:
of 100,000 MQTT messages, the last 80,000 went at 17,000 a second.

## Turns, in one rule

Round robin would shuffle a burst even on an idle mesh, and replacing at once would thin a track that the mesh could carry whole. So both begin
only after a second of waiting. A subject's place in line is the arrival of its next message, but no earlier than a second before it was last
served. While the mesh keeps up, that is the order of arrival. Behind that, it is least recently served first.

A subject changes publisher only when it has nothing at the post, so its order holds. A property test draws mixes of urgent, large and
replaceable messages to check that.

## Urgent topics need their own session

A broker sends a session's messages in order, so an order behind a 700 KB photo on a slow link would wait 45 s before the bridge saw it. Urgent
topics therefore have a second session and connection. With `--topic '#'`, both sessions get each order, and the ordinary one drops its copy.
That would lose orders that were queued before the urgent session existed. So subscriptions carry an identifier made from the urgent topics, and only a
copy that bears the present one is dropped.

Quiet topics can pass only among the messages that the bridge has been sent, so it asks the broker for 65,535 at a time, where it had asked for 512.
The cost is that acknowledgements, which go in order, wait behind the oldest message, and a spare that takes over in an overload repeats more.

## A stall is not a lull

A window that has not been filled lately shrinks. But that was judged by the time between two looks at the lane. So 2 s in which the disk, the bridge or the mesh stood still counted as disuse, and a window of 8 MiB fell to one large message with thousands waiting.
It took about ten seconds to open again. On a starved machine a test's backlog of 2,400 drawings then missed its minute. We first took that for a test that asked for speed, but the post had nothing waiting and the processes were idle.

Looking at the lane as each answer came was not enough, since the bridge itself may be what stalls. A lane now remembers that its window was full at the last look. With the bridge paused for 2.1 s in every 5.1, that test failed in three runs of three before, and now passes in 32, 34 and 41 s.

## Later figures

These stood on the performance page until it was measured afresh.

*Figures of commit 9aac14f5.*

Four real nodes are in a row, with one link of 60 packets/s. From a cold start, the bridge is offered 90 random messages of 1 KB a second, and a photo of 500 KB every 15 s.
These are the worst figures of three runs of 27 orders a route, on a busy machine: `go test ./test/system/bridges -run Overloaded -v -overload 45s`.

| route | median delay | worst |
| --- | --- | --- |
| MQTT, with `--urgent-topic` | 1.4 s | 8.6 s |
| ATAK chat, through `cot-in` and `cot-out` | 1.6 s | 5.7 s |
| A quiet MQTT gauge | 3.7 s | 14.2 s |
| The oldest position among 100 units | | 17.6 s |

One of the three runs **missed the test's limits,** of 5 s for an order and 15 s for a position. Unrelated runs on that machine were slow in the same minute, but the cause was not traced.
In the other two, no order took over 2.1 s, and no position was over 9.3 s old.

On cc24e33, flat out over three hops on loopback, the MQTT bridge carried 8,900 to 17,700 messages of 1 KB a second, and `cot-in` 8,000 to 15,500. Those are two runs of
`go test ./test/system/bridges -run FlatOut -v -flat-out 100000`, and the slower was on a much busier machine.
