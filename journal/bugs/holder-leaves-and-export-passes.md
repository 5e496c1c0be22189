# The account of what branches owe missed some debts, and could not pay its thirteenth
- State: fixed
- Kind: loss
- Case: `records/holder-leaves-and-export-passes`, `records/stick-forgets-a-mark-beyond-the-fork`, `records/thirteenth-branch-is-owed-for-good`
- Found by: an independent tester (a model)
- Test: `TestAMarkThatComesAfterThePromotionIsOwedToo`, `TestAClaimOutlastsItsHolderAtThePost` and `TestAnyNumberOfBranchesAreRepaid` in `internal/protocol/ledger`

**How it showed.** A branch that came on a stick, or was stranded under the third release, left no debt once its holder was switched off, and the export passed with 110 of 1,015 updates. A mark that was only on the stick counted for nothing.
After 14 splits, a whole record was called short for good.

**Cause.** All three came with [the account](promotion-makes-a-short-export-pass.md). It took a mark as evidence only at the moment of changing terms. To be rid of a liar's claims it kept none. And it kept only the twelve longest
repayments, to fit one message.

**Fix.** Every signed mark counts, whenever and however it comes. The post keeps claims, and forgets them at a revocation. Repayments are kept whole, and a neighbour is told only of those that it says it is owed.

**Cost.** A calm site now sends nothing. An unmarked branch is forgotten if its holder leaves and any member is then revoked.
