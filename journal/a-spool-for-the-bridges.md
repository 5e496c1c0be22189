# A spool for the bridges

**Decision.** `mqtt` and `cot-in` share one outbox, which keeps in a file whatever only it knows. This replaces
[bridges that keep no file](bridges.md).

## The problem

Keeping no file was meant to leave nothing to lose. Outages of the mesh showed what it cost:

| Trial | Before | Now |
| --- | --- | --- |
| Stop the MQTT bridge cleanly with 100 readings offered | 200 arrive | 100, also after a kill, a broken link or a restart of the broker |
| 7,000 connections of one event each | All see success, and 5,101 arrive | All arrive once, across a stop and a kill |
| Promote a spare while `cot-in` holds 1,000 events | It exits, and all are lost | All arrive once |
| A flood of datagrams | Lost with no notice | Those that arrive and those counted as lost add up to those sent |
| A 45 s outage | 300 readings repeat, and 6,400 at QoS 0 are lost | Of 6,750, and 22,500 at QoS 0, none is lost or repeated |

The repeats have one cause. The post takes an update once for each publisher's name and counter, but each run drew a new name. The losses have
another: CoT has no acknowledgement, so what the kernel has taken is already the bridge's responsibility.

## What is saved, and when

A message's name and counter are saved before the post sees it. The next run offers it under the same ones, and the post recognises it. A CoT
event or a QoS 0 message is saved on arrival too. A QoS 1 message that is only waiting is not saved, since the broker has it.

The file is a bbolt database, written at most every 10 ms. A log of our own would need its own locking, checksums and compaction. The price is
speed that no radio needs: flat out on loopback with compression off, 30,000 messages of 1 KB went at about 11,000 a second through MQTT, where they had gone at
18,000 to 22,000, and at about 10,000 through `cot-in`, from 17,000 (two runs each, on a busy machine). Part of that is the time that
[the window](overtaking-in-a-bridge.md) takes to open.

## Options that lost

These were reasoned through, and not built.

- **Acknowledge MQTT once the spool has it.** The broker would drain at once, and every message could be reordered. But a reading would then
  be on one disk, the post's, which is the one whose loss a spare is there for.
- **Acknowledge out of order.** A spare that takes over would repeat less. MQTT forbids it, and with one message stuck, packet ids can wrap round to its id.
- **Have a spare's bridge look in the log** for the readings that the broker sends again, and drop those that are there. A gauge that repeats its value
  gives a new reading the same bytes as an old one, so this would turn some repeats into losses.
- **Use the packet id and payload as the update's key,** with no file. Ids are reused and gauges repeat their values, so new readings would be dropped.

The spool does use the packet id, to know a message that the broker sends again. It is safe only while that id is unacknowledged, so the bridge
forgets the id first and acknowledges second. A crash between the two repeats a reading, and the other order could lose one.

## Speaking MQTT ourselves

A 700 KB message over 128 kbit/s stopped the bridge for good. The library's client gives the answer to a subscription 10 s, and that answer was
behind the message. Its pinger also gives up while its own reader is blocked, and it acknowledges on a timer that we could only guess at. Longer
timeouts would move the limit, not remove it. The bridge now uses the library's packets alone, with one rule: the link is dead after 30 s
without a byte. The message arrives over one connection in about 45 s.

## Two bridges with one session

A broker gives a session to whoever connected last, so two bridges take it from each other, and each swap repeats what was in flight. A
broker need not say why it hung up, so a bridge cannot rely on telling this from a bad link, and backing off only makes the swaps rarer. A
retained marker at the broker would need the right to publish there. Both bridges do talk to the post, so it holds a lease for them. A bridge
whose node is not the post stands by, and one whose post cannot accept does not reconnect, so a replaced post cannot take the session back.

## Overlapping topics

A broker may send one copy for each filter that matches, and a copy looks like an equal reading. Subscription identifiers could tell them apart, but
other brokers send one copy with several identifiers, of which the library keeps only the last. So the bridge merges filters that overlap into one
that covers them, and drops what it did not ask for. `a/+/x` and `a/b/+` become `a/+/+`. This can cost traffic from the broker, but no reading.

MQTT has no way to list a session's filters, so the spool remembers them, and old ones are unsubscribed. If a filter is narrowed on a machine
that has no record of the old one, both stay, and a broker like mosquitto repeats what matches both. A new `--session` ends that.

## Wrong guesses

- A killed process's file lock seemed certain to be gone once it had been waited for. On a busy machine it was not. The next run took a fresh
  file, and left the old one's events waiting. A bridge now waits a second for a lock, and also finishes any spool that it finds unused.
- Carrying on from memory on a full disk seemed free. But each message that came and went left a note to delete it from the file, and those grew without
  end. A message that was never saved now leaves none.
- Events that come before any node has answered go in a starting spool, and move once the site is known. If the move could not be written, they were
  sent from both files. If another bridge had begun to send that spool, the move lost those that it had offered. The starting spool now stays locked until its
  events are saved or sent, and one with offers is finished where it is.
- A tenth of a second seemed enough to take the connections that were queued at a stop. Under the race detector it was not, and their events were
  lost without a count. Each socket is now read until it is quiet.
