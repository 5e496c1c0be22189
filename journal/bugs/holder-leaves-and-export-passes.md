# The account of what branches owe missed some debts, and could not pay its thirteenth
- State: fixed
- Kind: loss
- Case: `records/holder-leaves-and-export-passes`, `records/stick-forgets-a-mark-beyond-the-fork`, `records/thirteenth-branch-is-owed-for-good`, `records/revoked-liars-account-outlives-it`, `records/branch-recovered-twice-is-owed-for-good`, `records/second-republish-is-owed-for-good`, `records/damaged-branch-fails-exports-for-good`
- Found by: an independent tester (a model)
- Test: `TestAMarkThatComesAfterThePromotionIsOwedToo`, `TestAClaimOutlastsItsHolderAtThePost`, `TestATabletCanMakeUpNeitherADebtNorARepayment`, `TestWhatComesBackByWayOfAVoidTermIsRepaid` and `TestAnyNumberOfBranchesAreRepaid` in `internal/protocol/ledger`

**How it showed.** A branch that came on a stick, or was stranded under the third release, left no debt once its holder was switched off, and the export passed with 110 of 1,015 updates. A mark that was only on the stick counted for nothing.
After 14 splits, a whole record was called short for good. So was one whose branch a losing post had recovered first, or one holder had damaged. A stolen tablet could say that anything was owed or repaid.

**Cause.** All three came with [the account](promotion-makes-a-short-export-pass.md). It took a mark as evidence only at the moment of changing terms. To be rid of a liar's claims it kept none. And it kept only the twelve longest
repayments, to fit one message.

**Fix.** Every signed mark counts, whenever and however it comes. The post keeps claims, and forgets them at a revocation. A debt travels as the mark itself, and a repayment is a fact that the post signs. So there is nothing to
cut short, to forget at a change of term, or to make up, and a stick carries both among its proofs.

**A fix that failed.** The second version still added up unsigned sets, and told a neighbour only of the repayments that it needed. It passed the first three cases, and the tester broke it within minutes.
Making marks facts too was rejected: a tablet has heard a million, and could fill every node's file with them.

The liar's `repaid` variant edits a field that is gone, so only the Go test stages it now.

**Cost.** An unmarked branch is forgotten if its holder leaves and any member is then revoked.
