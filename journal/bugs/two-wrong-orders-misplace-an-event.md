# An older event replaces a newer one if two of three orders are wrong
- State: open
- Kind: wrong
- Case: its test
- Found by: the design
- Test: `TestTwoWrongClocksLookLikeAnEventThatWasPassed` in `internal/api/cot`

Three things order two events of one unit: their places in the stream, the bridges' clocks and the sender's clock. The stream can be wrong only if one event waited in its bridge, or was stranded by a split.
ATAK and the map then go by [a vote of the three](../pictures-in-any-order.md). If two are wrong, so is the vote, and the older event is shown until the unit sends another. The stream itself loses and reorders nothing.

**Why no reader can do better with today's stamps.** Take a run in which two orders are wrong about A and B, and exchange the true times of A and B. Every place, stamp and time can stay as it was, and now just the third order is wrong.
A reader sees the same bytes in both runs. A rule that is right in the first is wrong in the second, which needs only one fault.

| Other design | What it gives up |
| --- | --- |
| Trust any one of the three | [One fault](held-cancellation-clears-new-alert.md) is then enough. |
| Number each unit's events | The senders are other people's programs, and Cursor on Target has no such number. |
| Have the bridges agree on a clock of their own | Two bridges that start on different sides of a split cannot. They might measure their offset when they meet, but not if one has lost power since. |

**Why it is open.** The last design would narrow the fault, and has not been built. So a second reader accepts "no fix" only for bridges that never share a clock.

It is no small change. A bridge writes its stamp into an event's body as it takes the event, so one that waits or is stranded is stamped before any offset can be known.
Readers would need each pair of bridges' offset at that time. That takes a new kind of record, which must also outlast a step of either clock.

**Proof.** This covers bridges that never share a clock. Two bridges on different sides of a split each hear one event of a unit, and one loses power before the heal. Exchange the true times of the two events, and offset the
sender's clock and that side's clocks so that every stamp stays. No message crossed between the events, and the offset was lost with the power. So every node holds the same bytes for good, and the runs need different last events.

**Does the argument hold?** A tester (a model) who had not written it says: for the part that it claims.
Another does not uphold it in full, and showed that [one wrong clock was enough](one-slow-clock-lets-a-deletion-end-a-later-alarm.md), since an alert's stamp could be its sender's time. That is fixed. The bridges' common clock is still not built.
