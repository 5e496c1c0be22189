# A CoT event that both sides of a split heard comes twice if its time is missing or wrong
- State: open
- Kind: wrong
- Case: N90
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAnEventWithABadClockCanBeKnownAfterASplit` in `internal/api/bridge/cotin`, which skips while it shows

A CoT event that both sides of a split heard still comes twice if it has no time, a stopped clock or one over ten minutes wrong, if the post cannot read the first copy, or if it is an alert in a backlog; the entry went from "no fix possible" to "fixed", and N46 has none of these.

At 89f110f the evidence was in 960d1dfa; bugs/split-repeats-an-event-that-both-sides-heard; atak.md.

**Proof.** This covers an event with no time, or from a stopped clock. In one run a datagram reaches the bridges on both sides of a split. In the other the sender sends the same bytes twice, and each bridge hears one.
Every node sees the same, also after the heal. The first run needs one update, and the second two.

A clock that is wrong but runs does tell events apart, and is not covered. The label would have to depend on what the bridge has heard before, and so be saved with the event. That was not built.

**Does the argument hold?** A tester (a model) who had not written it says: for the part that it claims.
