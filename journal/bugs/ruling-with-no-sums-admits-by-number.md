# A ruling from before 89f110f admits by number, so a thief with a changed program can swap what is not yet back
- State: open
- Kind: security
- Case: N93
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestARulingWithNoSumsAdmitsNoOtherPackets` in `internal/protocol/ledger`

This is what is left of [a wider fault](republish-admits-by-number.md). Such a ruling has no sums, and names no branch.
An update under a number that had come back before the revocation is also still admitted by that number, in case it has been stranded again.

**Left to try.** Such a ruling could admit nothing more, and the post ask for `republish` again. Those releases left no word of what came back, so it would also ask at sites where all has.
