# A spare that admits its own term gives no sums, so a thief with the shared key and a changed program can swap what is not yet back
- State: open
- Kind: security
- Case: N93
- Found by: a developer (a model), while fixing a related bug
- Test: `TestASpareAdmitsNoOtherPacketsOfItsOwnTerm` in `internal/protocol/ledger`, which skips while this shows

This is what is left of [a wider fault](ruling-with-no-sums-admits-by-number.md). It needs a site that retires its shared key during a split. The spare then admits its own void term unasked, and that word has no sums.
An update under a number that had come back before a revocation is also still admitted by that number, in case it has been stranded again. The test does not show that.

**Left to try.** The spare could wait until its term is on its shelf, and then sign a ruling with sums, as `republish` does. For the second case a revocation would have to name the branches that had recovered those updates.
