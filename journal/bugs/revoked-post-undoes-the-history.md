# A revoked post's key could undo every term that built on its own
- State: fixed
- Kind: security
- Case: none
- Found by: review
- Test: `TestARevokedPostCannotUndoATermThatAnotherHasBuiltOn` and `TestWhatALostPostRecoveredFromAThiefStaysOutOfItsHeirsTerm` in `internal/protocol/ledger`

**How it showed.** With the key of a former post, long after its revocation, a test signed a reliance on a ruling that never was. An adoption of a made-up term did the same. Any member could pass it on.
The post's old term turned void, with all that built on it, and the whole stream came again under new numbers.

**Cause.** A revocation names the terms and rulings that stand, but a term's adoptions and reliances counted whenever they were signed.

**Fix.** A post repeats those of the terms that it builds on, before it opens its own. Once another key's sound term builds on a revoked key's, that key's word counts only where this heir has repeated it.
A post repeats only what names a term or a ruling that it knows, so a thief cannot leave it one that is made to fall later.

| option | verdict |
| --- | --- |
| Count only those that the revocation lists, as with rulings | The revoking node may have missed a true one, and a thief's updates would then stay in the heir's history with no changed program at all. The list also holds only 64. |
| Ignore them all once there is an heir | The same. The second test fails. |

[A term with no heir](revoked-post-undoes-a-term-with-no-heir.md) can still be undone.

**Cost.** After a promotion, one more fact for each branch that the history has recovered.
