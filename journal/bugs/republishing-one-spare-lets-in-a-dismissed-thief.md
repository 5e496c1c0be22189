# Republishing one member let in another who was dismissed
- State: fixed
- Kind: security
- Case: `operator/republishing-one-spare-lets-in-a-dismissed-thief`
- Found by: an independent tester (a model)
- Test: `TestARulingOnOneMemberAdmitsNothingOfAnothers` in `internal/protocol/ledger`

Two revoked spares had led in turn. `republish` of the second published the first one's 10 updates too, because a ruling covered every ancestor of its term.

A ruling now covers one term. The older kind, which a spare still signs for a term of its own, reaches back only to the same member's terms. It cost nothing.
