# One record for each message

**Decision.** A bridge writes each message once, to an append-only file, and the message never changes its file or its name. This replaces the
storage and the overlap rules of [a spool for the bridges](a-spool-for-the-bridges.md).

## The problem

Testers showed 41 faults in `mqtt` and `cot-in`. Most were moves: from a starting spool to the site's, from one publisher's name to another, or
from one session to the next. Each move had a rule, and each rule a gap.

## What holds now

- A message has one record in one spool. A spool is removed when all its messages are settled, so nothing is ever compacted.
- Any run takes up any spool that nobody has locked. Saved offers keep their names, and new offers get one that no run has used.
- A redelivery is known by its place in the broker's order, and a copy by the identifiers under which it was queued.
- Whether another bridge has published something is asked of the stream, and never guessed from leases or terms.

The first three are checked on a simulated disk against a model post and broker, with the bridge killed at each step and its topics changed between runs.

## Options

| Choice | Option | Outcome |
| --- | --- | --- |
| The file | bbolt, with checksums in the values | It must write to open, and panics on a bad page. Reasoned only. |
| | An append-only file | Chosen. Flat out, MQTT carried 8,600 and 10,900 messages a second, from 6,700 and 8,700. `cot-in` carried 7,200 and 10,600, from 7,700 and 11,500. Two runs of 50,000 each, on a busy machine. |
| The default session | One for each site | A second bridge with other topics would stand by for good. Reasoned only. |
| | The first name, remembered | A spare that is set up later would have another. Reasoned only. |
| | Named after the topics, and the former one emptied | Chosen. Older sessions need no migration. 120 changes at about 40 readings a second lost none, and repeated 3. |
| Forgetting a delivery | Before its acknowledgement | Ten kills repeated up to 638 readings. |
| | After the next ping's answer | The model broker loses a reading, if it gives out the lowest free id. |
| | After, but for a last message whose id could come next | Chosen. 30 kills repeated 0 of 61,050. |

## The repeats that remain

A gauge may send the same payload twice, and a broker may use a packet id again. In each case below, a new reading can bring the bridge the very bytes that a repeat does,
so dropping the one would lose the other.

- **A sensor sends twice.** The broker makes two messages of it.
- **The broker goes back to its last save.** It then gives the same ids to new readings.
- **The last acknowledgement may not have been read,** and the next message may have the same id.
- **Topics change.** No packet changes two subscriptions at once, and none lists a session's. For a moment both the old and the new own a message, or neither would.

A takeover by another machine is not among them, since [the broker is told of each offer](handing-offers-over.md).
