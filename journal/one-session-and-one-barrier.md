# One session and one barrier

**Decision.** An MQTT bridge keeps its session when its topics change. One record says what the topics are and what they were. A topic that moves between
the session's two queues passes one barrier. Removed topics are not kept.

## The problem

A session was named after its topics, so each change made a new one, and two sets of topics were live until the old session was empty. That needed former
sessions, cessions, sidings, borrowed spools and a side channel for answers. Four bugs stayed open, since the wait that kept a topic's order belonged to one connection.

## What holds now

- **The record is saved before any subscription changes,** at the broker and in the folder. Every connection then makes the same requests, so a change can be cut short anywhere.
- **A queue's new subscriptions and the end of its old ones go in one write,** unless a topic passes from one to another. Then [the record says whose copies count](a-switch-is-one-saved-record.md).
- **Nothing is taken from where a topic has gone until every queue has given all that it had.** The barrier is before the spool, so it holds for QoS 0, and a restart has nothing to remember.
  It stays in the record until the earlier messages are acknowledged, so it holds for another machine too. A second such change waits for the first.
- **No post is given an offer that the next bridge could not know.** This is [as before](handing-offers-over.md), but each queue has series of its own, and pages only grow.
  Each connection withholds its messages, compares them once with the pages and the marks, and lets them go.

## Options

| Option | Outcome |
| --- | --- |
| One queue for everything | No barrier is needed at all. But a broker sends in order, so an order would wait behind a slow link, 128 MiB or 65,535 readings, and for ever in an overload. Reasoned only. |
| A second queue only while there are urgent topics | Chosen. |
| One name for each site | Two bridges with different topics would end each other's subscriptions, and an upgrade would move every topic between sessions. Reasoned only. |
| A name that is fixed at the start, and found by a topic in common | Chosen. The fourth release's sessions go on as they are. At a broker that keeps no record the name still follows the topics, through the same barrier. |
| Switch first, and drain afterwards | The switch's answers are behind the backlog, and every order waits behind the first that has moved. Reasoned only. |
| Names that follow from a reading's place, with no pages | A quiet topic could no longer be sure to pass a busy one. Reasoned only. |

## Brokers

The bridge tries `$tidecast/` and then `tidecast/`, with notes of 1,000 bytes and then 150, within the limit that the broker states. Where nothing can be retained, the notes wait in
the queue of a client that is there for nothing else.

MQTT does not say when a broker drops messages, and mosquitto's counter under `$SYS` covers all its clients. But mosquitto gives a message its packet id before it finds the queue full.
So a gap in the ids is the count, and the bridge sends one message of its own behind a backlog to see a gap at the end. A broker that does not count in that way is not found out.

## Figures

A load changed the topics among five sets, killed the bridge 12 times and restarted the broker, while a sensor sent bursts of 30 as fast as it could.

| | The fourth release | Now |
| --- | --- | --- |
| Readings twice, of 29,000 to 49,000, in three runs | 90, 60, 90 | 12, 27, 0 |
| Readings out of order | 0, 1, 0 | none |
| Readings a second, flat out, alternately on a busy machine | 3,800, 7,600, 11,500 | 9,400, 8,700, 11,200 |

The last row has the old bridge in today's program. Neither lost a reading. The repeats that are left were not traced one by one. There were none in two runs at 50 readings a second, which fits [the moment of the switch](bugs/stop-in-a-change-doubles-readings.md).

**A wrong guess:** that the bridge would become much smaller. Its code is about as long as it was, 3,800 lines. What was deleted is matched by the two new places for notes, the count of drops and the converters.

## What the tests found on the way

`TestEqualReadingsGoOnceWhileFoldersTakeTurns` kills a bridge at every step, and lets any earlier folder come back.

- One queue's updates moved the place from which the other had yet to search the stream.
- A repeat was searched for from its own arrival, though another bridge had published it before that.
- A folder named itself in the summary before it had saved what it had learnt.
- An offer from a spool can take no mark, and went without one when the broker was slow. It now waits.
- That wait then stopped a bridge that was full of photos, since the broker's answer lay behind them.
- Matching a repeat by its id and payload alone lost equal readings when a folder came back a round of ids later. The place must match too.
