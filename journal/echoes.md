# An event that both sides heard is logged twice and read once

## The problem

Each side of a split has a `cot-in`, and [both publish what they hear](bugs/split-repeats-an-event-that-both-sides-heard.md). The two updates differ in publisher, counter and stamp, so the rescue took them for two.

## The options

Only the last was built, so the others have no figures.

| Option | Why not |
| --- | --- |
| A publisher for each event, as [alerts have](named-alerts.md) | Publishers are compressed apart, so positions would not shrink. |
| Make the stamps equal | That holds only while three clocks agree within 2 s. |
| Leave the second copy out | Its holders let a branch go only when they have read it in the stream. `export` counts in that way too, and its publisher's retry would be taken as new. Each would need a rule. |
| A short record in its place | A holder compares pieces, which a hash cannot vouch for. And if the first copy's term is lost, so is the event. |
| **Log it whole, with one bit** | Chosen. The sweep, retries, exports and theft need no change, and nothing is dropped. The copy costs the air what it did. |

The label gives the length of the stamp, and not a hash: that is the same 3 bytes in every event, where a hash would not compress.
The bit is outside the body, so the update is still equal to its first copy. The record's flags were all taken, so it is a gap of zero, which no post wrote.

The index by content is the index of repeats, under a made-up publisher. It is filled only once an event is to be recovered, from the fork on. So an unbroken stream pays nothing, and a long split needs memory only for each subject.
The price is that the rescue waits for that reading, at about 60,000 updates a second by its step and rest. That was not measured.

## Wrong guesses

- **Equal bytes are one event.** Senders repeat an event unchanged, and [dropping that](bugs/restarted-cot-in-drops-a-repeated-state.md) was a bug. So copies are counted: readers get as many as the side that heard most.
- **Only a recovered copy can be second.** The winner's bridge may have the event in its backlog at the heal. So new updates are judged too.
- **Ten minutes after the rescue will do for that.** A second reader broke it both ways: a later backlog repeated, and a sender's A, B, heal, A was read empty, which left B in the state.
  The invariant: *no update is an echo of a copy that the history had before it was heard.*
- **An offer can say how long it has waited.** A clock step overstated that, and could blank a distinct update. A new post could not compare it with the old one's times.
  The bridge now saves with each waiting event the first cursor that a post gives after it. A cursor from before the event would be unsafe, while a late one can only repeat it.
  The log's own order says which copies came since, so the index is only a cache, which any later post builds again.
- **A second copy tells nothing.** It may have the later place. If only the winner has had an older position of that unit, a reader who goes by places would keep that one for good. Such a copy is given whole.
- **The bridge's survey comes often enough for cursors, and events with no subject can count as one.** [Both repeated events](bugs/second-copy-is-sometimes-given-whole.md). Only an event that loses its subject pays for a hash, with 10 bytes.
  The bridge now writes a byte to each of its nodes at each arrival, and a spare answers as it takes over.
