# `republish` admits some updates by number, so a thief with a changed program can swap them
- State: open
- Kind: security
- Case: N93
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestARulingAdmitsNoOtherUpdateThatABranchCarriesUnderTheSameNumber` in `internal/protocol/ledger`

A ruling has [sums of a term's own packets](thief-signs-again-what-a-spare-admitted.md). But an update that another term has recovered is judged by its first number alone, and so is all under an earlier release's ruling.
So a thief who signs other updates under the admitted numbers, and has a post that is cut off recover them, gets them published.

**Considered.** To refuse all that is carried would lose an honest update whose only copy that is.

**Left to try.** A ruling could name the carrying terms and their packets, whose honest signatures fix the content. The rescuer, the holders' sweep and `export` would all have to judge by that.
