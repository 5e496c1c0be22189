# A number that had come back before a revocation is admitted again, whatever a branch carries under it
- State: open
- Kind: security
- Case: N93
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestANumberThatHasComeBackAdmitsNoOtherUpdate` in `internal/protocol/ledger/authority`, which skips while this shows

This is what is left of [a wider fault](republish-admits-by-number.md). Such an update is admitted by its number, in case it has been stranded again.
So a thief with a changed program can sign another under that number, and have a post that is cut off recover it.

**Left to try.** A revocation would have to name the branches that had recovered those updates. The repayments alone do not show it, since the post that is cut off signs one too.
