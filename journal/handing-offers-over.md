# Handing offers over

**Decision.** Before a bridge gives a post a reading, it tells the broker under which publisher and counter. Whoever is sent the reading next makes the same
offer, and the post takes it once. This replaces the bookmark.

## The problem

MQTT gives a reading no name, and a gauge may send one value twice. The bookmark named a place in the stream, and took each equal update after it for one of the
session's own. That held only while nobody else could publish an equal one, so it needed an exception for a second broker, for QoS 0, for a former session and for a spool's
orphans. One of them [lost readings](bugs/stopped-second-broker-cancels-a-reading-at-a-takeover.md), and the rest repeated them. No search of the stream can find what lies on a branch.

## What holds now

- **No post sees an offer that a successor could not know.** The broker keeps an entry for each unacknowledged delivery that has an offer, in retained pages of 32. They go on the session's own connection,
  ahead of its acknowledgements. An offer waits for the broker's answer.
- A bridge whose connection ends makes no new offer until it has tried again, since a successor may have ended it. Without that, a load with splits repeated 3 readings in 3,400.
- If the broker is away, or silent for a second, the offer goes with a mark instead. The mark is salted for each connection and each round of the ids, so it fits no other reading.
- **An entry that may have been acknowledged holds only among the first repeats.** A reading with a reused id always comes behind one that is not flagged so.
- **A series reaches a post in its order.** A new post takes the counters below the first that it sees to be on a branch, and passes over them. So an offer is made again only if the one before is accepted or goes first.
  Otherwise the reading goes under a new name, which can repeat it and cannot lose it.

`TestEachReadingGoesOnceThoughItsBridgeIsKilledAndItsFolderLost` plays this with equal readings, a kill at every step and a post that allows gaps.

## Options

| Option | Outcome |
| --- | --- |
| A mark on every update | Changes what every reader gets, and a branch would still bring its copies. Reasoned only. |
| The stream names publishers | Needs a change to the ledger and the API, and does nothing for a split. Reasoned only. |
| A key for each reading | One stream for each reading, and so one round of acceptance. Reasoned only. |
| Offers wait for the broker for good | Strands what is saved if the broker is destroyed. Reasoned only. |
| Offers at the broker, and marks when it is away | Chosen. The cases that repeated 20 of 20 and 191 of 3,000 repeat none. |

## What the model test found on the way

- A folder that is used again had an offer that was saved and not yet told. It now waits to be told.
- The counter that lets a series go on lay in another session's entry, which had not come again or had been acknowledged. Each session now tells of all recent series.
- A write that was cut short kept an offer and lost the one before it.
- A saved reading with a reused id met the entry of the acknowledged one, and was lost.
- Rewriting the first repeats without their flag made the next run distrust the rest.

## Cost

Flat out, the bridge carried 9,400 and 10,300 readings a second, from 10,000 and 11,200. Those are two runs of 50,000 each, on a busy machine.
A reading waits for one more round trip to the broker, and up to 10 ms for it to begin. The broker is sent about 70 bytes for each offer in a page that has changed, and 10 once that is accepted. Each connection takes one more visit to read them.
Updates that go while the broker is away have an `ahead` field. [Some cases are left](bugs/untold-offers-come-twice.md).

The pages and the marks have since been [made simpler](one-session-and-one-barrier.md).
