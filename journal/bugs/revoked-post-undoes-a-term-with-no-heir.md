# After a second theft, a revoked post's key can undo its terms until another post has built on them
- State: fixed
- Kind: security
- Case: none
- Found by: review
- Test: `TestARevokedPostCannotUndoATermWithNoHeirAfterASecondTheft` and `TestWhatALostPostRecoveredUnknownToItsRevokerStaysOutAndUndoesNothingEarlier` in `internal/protocol/ledger`

This is what is left of [two](revoked-post-undoes-the-history.md) [wider faults](revoked-key-alone-undoes-its-term.md). It takes a changed program, and a member that passes the thief's word on before the next promotion. Another revoked post or spare must also have
an older term that is undone, or a ruling that has fallen. The thief then says that its own term took updates from that. No update is lost: the next post recovers them all, under new numbers.

**Cause.** An honest post that recovers a thief's updates while it is cut off, and is then lost and revoked, signs the very same facts. There they must count, or the thief's updates stay in the stream.
Only the packets can tell the two apart, and nodes judge terms by facts alone so that they agree.

**Fix.** There is no need to tell them apart. A revocation names the adoptions and reliances that its node knew, and how many packets it had. A post declares before it makes the packets, so any other declaration can bear only on what follows those.
It voids no term. The next post opens at that cutoff, and what follows is an ordinary branch, whose updates are each judged by their origin.

| option | verdict |
| --- | --- |
| Ignore what the revocation does not list | An honest lost post would leave a thief's updates in the stream. |
| Let the heir look in the packets | It would read the whole term, and the thief can sign such a packet too. |
| Terms that are void in part | Marks, polls and readers would all have to know. |
| **Only the heir acts on it** | Built. The election gains one limit. |

**Cost.** In the honest case, tablets keep the earlier thief's updates until the next post opens, and not just until the revocation.
What a key signs before it is revoked is still the post's word, as in [K22](K22.md). An earlier release's revocation has no cutoff, and is judged as it was. Nor has one whose key has signed over 64 rulings and declarations.
