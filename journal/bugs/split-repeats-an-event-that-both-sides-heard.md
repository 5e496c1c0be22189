# A position or marker that both sides of a split have heard comes again when it heals
- State: open
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestEqualEventsOnTheTwoSidesOfASplitAreBothKept` in `test/bridges`, which passes and pins this

**How it showed.** Each side's `cot-in` heard one event, and the stream had it twice once the split had healed.

**Cause.** Each side publishes what it hears, and an accepted update is recovered.

**An argument that no fix is possible.** Take two runs. In the first, one datagram reaches both bridges. In the second, the sender sends the same bytes twice, and each bridge hears one. Every node and bridge sees the same in both, since
the two sides cannot talk and a datagram has no name. Each event is to become one update, so the first run needs one and the second two. A `uid` and a time do not help: senders repeat an event unchanged, and
[dropping such a repeat](restarted-cot-in-drops-a-repeated-state.md) was itself a bug. Dropping the recovered copy would also give up an accepted update.

**What is cured.** An alert or a chat message whose own time is right is [named by its content](../named-alerts.md), so equal bytes are one event by definition. It comes once, unless a bridge's clock is over 2 s from that time, or another event of its uid was waiting. It then has that bridge's own stamp, and the two updates differ.
Positions and markers that have a time could be defined so too, but each would need a publisher of its own, and they would stop compressing. So for those this is a price, and the argument above holds only for events with no time or a stopped clock.

**Cost.** The second copy is marked as recovered, with its first place, so it replaces nothing newer.

**Why it is open.** A second reader upholds the argument only for events with no time or a stopped clock. The others need no publisher of their own: the rescue could leave out a recovered event whose bytes, with a time that was right
when it was heard, are already in the winning term since the fork. That costs a search at each heal and nothing on the air, but a record must say which of its bytes name it. It was not built.

**Subjects do not settle it.** The rescue could leave out an update that equals its subject's latest. But a boat that has moved during the split has many positions, of which that would catch one. The two copies also differ, since each bridge stamps a routine
event with its own clock. So a fix needs all of these: a label that says which bytes name the event, an index by content of all since the fork, and a record in place of the copy that is left out, so that its publisher's retry is still known for a repeat. None is the bridges' to give, and none was built.
