# A post that had been replaced closed an unsure revocation, and undid its successor's term
- State: fixed
- Kind: wrong
- Case: `records/cut-off-post-closes-an-unsure-revocation`
- Found by: an independent tester (a model)
- Test: `TestAPostThatIsCutOffClosesNoUnsureRevocation` and `TestAPostClosesAnUnsureRevocationOnceItHasWitnessesAgain` in `internal/protocol/ledger`

**How it showed.** A post was cut off with one tablet, and refused updates. Its successor accepted 100, was lost, and was revoked through that tablet. The command said that the terms would stand. After the heal every tablet took the 100 back.

**Cause.** It came with [the closure](unsure-revocation-lets-a-thief-take-over.md). Any node that took itself for the post signed one, even at a start with no link. The only guard was a revocation that named a later term, and this one came from the same stale side.

**Fix.** A post closes an unsure revocation only while two witnesses answer it. That is also what makes a revocation at the post sure. It tries again when they return. The same goes for an earlier release's unsure revocation.

**Cost.** A post that hears of the thief's term before it has witnesses gives way to it, [as with no post](unsure-revocation-with-no-post.md).
