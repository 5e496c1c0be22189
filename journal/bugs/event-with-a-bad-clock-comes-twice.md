# A CoT event that both sides of a split heard comes twice if nothing shows that its sender's clock runs
- State: open
- Kind: wrong
- Case: N90
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAnEventWithABadClockCanBeKnownAfterASplit` in `internal/api/bridge/cotin`, which pins it, and for the part that is fixed `TestAnEventFromAWrongClockThatBothSidesOfASplitHeardComesOnce` in `test/system/bridges`

**Fixed: a clock that is wrong but runs.** An event counted as dated only if its time was within ten minutes of the bridge's. It now does if its time differs from the last that the bridge heard from that sender, and the spool keeps that with the event.
This only lets the post know a copy across a split. It does not name an alert by its content: a tracker whose clock starts at 1970 each time can raise a new alarm in the bytes of an old one.

**What is left.** An event with no time, from a stopped clock, or that is the first which a bridge hears from a wrong clock, comes twice. Each hearing is an update. The screens keep one word for each uid, so they show one.

**Proof.** In one run a datagram reaches the bridges on both sides of a split. In the other a sender with a stopped clock, or with none, sends the same bytes twice, and each bridge hears one.
Every node sees the same, also after the heal. The first run needs one update, and the second two. A bridge that has heard no other time from the sender cannot rule out the second run, so this covers a wrong clock's first event too.

**A second reader upholds this.** A tester (a model) had said so for an event with no time or from a stopped clock, and another reader (a model) has checked the last sentence.
Later events from that sender do not settle it either: a tracker that restarts at 1970 sends the same bytes twice, and then its clock runs. The repeat looks just like a true second event, and to drop one could lose an alarm.

**Open again,** for the mark. The proof shows that the second copy may not be dropped. The post could still compare it without its stamp, as it does a dated event, and mark a match `may_repeat`.
