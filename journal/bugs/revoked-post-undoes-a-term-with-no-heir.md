# After a second theft, a revoked post's key can undo its terms until another post has built on them
- State: open
- Kind: security
- Case: none
- Found by: review
- Test: `TestARevokedPostThatUndoesATermWithNoHeirLosesNoUpdate` in `internal/protocol/ledger`

This is what is left of [two](revoked-post-undoes-the-history.md) [wider faults](revoked-key-alone-undoes-its-term.md). It takes a changed program, and a member that passes the thief's word on before the next promotion. Another revoked post or spare must also have
an older term that is undone, or a ruling that has fallen. The thief then says that its own term took updates from that. No update is lost: the next post recovers them all, under new numbers.

**Why it stays.** An honest post that recovers a thief's updates while it is cut off, and is then lost and revoked, signs the very same facts. There they must count, or the thief's updates stay in the stream.
Only the packets can tell the two apart, and nodes judge terms by facts alone so that they agree.

**Left to try.** A revocation could name the last packet that its node had, and the adoptions that it knew. A later adoption would then undo only what follows. That needs terms that are void in part: in the marks, in what a poll may build on, and in what an heir repeats.
It would not stop a thief who signs before the revocation.
