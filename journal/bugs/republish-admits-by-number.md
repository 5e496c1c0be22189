# `republish` admitted carried updates by number, so a thief with a changed program could swap them
- State: fixed
- Kind: security
- Case: N93
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestARulingAdmitsNoOtherUpdateThatABranchCarriesUnderTheSameNumber` in `internal/protocol/ledger`

**Cause.** A ruling has [sums of a term's own packets](thief-signs-again-what-a-spare-admitted.md). But an update that another term had recovered was judged by its first number alone.
So a thief who signed other updates under the admitted numbers, and had a post that was cut off recover them, got them published.

**Fix.** A ruling names each carrying branch and how far it had gone, and the signature of that branch's post fixes the content. The rescue and `export` judge by one rule, `Keys.Admits`.
To refuse all that is carried would have lost an honest update whose only copy that is. [One case still goes by number, in part](recovered-number-is-admitted-again.md).

**Cost.** A branch that turns up after `republish`, with withheld updates that the stream lacks, needs `republish` again, and the status says so. Each such branch adds two small facts.
