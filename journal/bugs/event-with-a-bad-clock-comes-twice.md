# A CoT event that both sides of a split heard comes twice if its time is missing or wrong
- State: open
- Kind: wrong
- Case: N90
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

A CoT event that both sides of a split heard still comes twice if it has no time, a stopped clock or one over ten minutes wrong, if the post cannot read the first copy, or if it is an alert in a backlog; the entry went from "no fix possible" to "fixed", and N46 has none of these.

At 89f110f the evidence was in 960d1dfa; bugs/split-repeats-an-event-that-both-sides-heard; atak.md.

It has no fix yet.
