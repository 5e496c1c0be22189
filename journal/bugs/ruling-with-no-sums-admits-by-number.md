# A ruling from before 89f110f admitted by number, so a thief with a changed program could swap what was not yet back
- State: fixed
- Kind: security
- Case: N93
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestARulingWithNoSumsAdmitsNoOtherPackets` in `internal/protocol/ledger`

**Cause.** This was left of [a wider fault](republish-admits-by-number.md). Such a ruling has no sums and names no branch, so any packet under the revoked key passed.

**Fix.** It admits nothing more, alone or beside a later ruling. What has come back stays, and terms that rest on it stay sound. The post warns of whatever a holder still keeps, and `republish` then signs a ruling with sums.
[A spare's word on its own term](own-term-is-admitted-by-number.md) had the same fault, and [one narrower case](recovered-number-is-admitted-again.md) still has.

**Cost.** A site that upgrades from before 89f110f in the middle of a `republish` must run it again.
