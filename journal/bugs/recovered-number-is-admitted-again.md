# A post that has not heard of a revocation can recover a thief's update under a number that had come back
- State: open
- Kind: security
- Case: N93
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestATermThatTheRevokerDidNotKnowToHaveRecoveredFromAThiefFalls` in `internal/protocol/ledger/authority`, which skips while this shows

This is what is left of [a wider fault](republish-admits-by-number.md). An update that had come back before a revocation is admitted by its number, in case it is stranded again.
A thief with a changed program can sign another under that number, and have a post that is cut off recover it.

**Fixed in part.** A revocation now names each term that its node knew to have recovered from the key. Only those terms' branches are admitted by number. What another carries is withheld, and the status asks for `republish`.
`TestABranchThatTheRevokerHadNotHeardOfAdmitsNothingByANumberThatCameBack` in `internal/protocol/ledger` and `TestANumberThatHasComeBackAdmitsNoOtherUpdate` fail without it. It has not run on real processes, since it takes a changed program.

**Cost.** After an unsure revocation or an earlier release's, which name no terms, an update that came back and is stranded again needs `republish`. A revocation has one more digest for each such term.

**What is left.** The misled post's term may win the election. It stands if it has read no further into the thief's branch than another post had, and the false update is then in the stream. A named term can be misled too, within a stretch that it had declared and not yet read.

**Left to try.** A term that the revocation does not name could fall. That also undoes an honest one, where both sides of a split have recovered one branch. The second way needs [sums of the branch](revoked-key-signs-its-history-again.md).
