# A tablet whose facts were deleted while it was off linked with revoked members
- State: fixed
- Kind: security
- Case: none
- Found by: review
- Test: `TestARevocationOutlivesTheDeletionOfEitherFileWhileTheNodeIsOff` in `internal/protocol/ledger`

A revocation was in one file. Neighbours bring lost facts back, but the only neighbour may be the revoked member.

From its first revocation on, a node keeps a second file of the facts, and reads both at a start. It has all of them, since a post that knew a revocation without the terms before it would sign a wrong closure.
A tablet whose whole `log` is emptied is one that has not heard, and nothing can change that.

Cost: a second small write for each new fact, on a site that has revoked anybody. Nothing waits for it.
