# A post that had not heard of a revocation made a thief's updates its own
- State: fixed
- Kind: security
- Case: K39
- Found by: review
- Test: `TestAThiefsUpdatesStayOutThoughAnHonestPostHasRecoveredThem` in `internal/protocol/ledger`

A thief's branch met a crew's newer term before either had heard of the revocation. The crew's post recovered it. The copies were in a sound term with
no void ancestor, so they reached the whole site, whether that term won or was recovered in its turn. Inheritance alone left this open.

Before a post recovers anything from a term, it now spreads an *adoption*, and its own term falls with that one. Each stranded update is also judged by its
origin. With the first taken out, 8 of 30 drawn thefts break `prefix`; with the second, 15. [Judging by the term that made it](../judging-each-term.md) has the design.

Cost: one fact for each pair of terms with a rescue between them.
