# A revoked post's key can undo its last terms after an earlier release's revocation
- State: open
- Kind: security
- Case: N92
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAnEarlierReleasesRevocationStillLetsATermBeUndoneWithNoLoss` in `internal/protocol/ledger`, which pins it

A revocation from before the fifth release has no cutoff. It lets the key [disown its own terms](revoked-post-undoes-a-term-with-no-heir.md) after a second theft, until another post has built on them. Their updates are then withheld until `republish`.

**Mended.** A revocation now takes as many statements as it needs (`TestARevokedPostThatHasMadeManyRulingsCannotUndoItsTerm`).
Promoting a spare ends the fault, and so does running `site revoke` again (`TestARepeatedRevocationGivesAnEarlierReleasesItsCutoff`).

**Proof.** Such a revocation names the post's term, and nothing that the post had signed. A spare is also stolen, and revoked. A tablet then gets the post's signed statement that its term has recovered the stolen spare's updates.

1. The post signed that before it was lost, and the statement was held up by a split. The term has a thief's updates, which must not stand.
2. The post's thief signed it later. The term is honest.

Every node has the same facts in both, since a thief can sign any date. So it does not know whether the term is honest. It keeps the updates, withholds them, and waits for the operator's word, which is what the test pins.

**A second reader rejects the proof.** The facts are the same in both runs, but the packets are not. With no cutoff, the heir could read the term, and cut it at the first update that was recovered from the thief. That is not built.
