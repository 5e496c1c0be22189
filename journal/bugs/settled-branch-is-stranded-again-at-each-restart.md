# A branch that had come back was counted again at each restart of the post
- State: fixed
- Kind: wrong
- Case: `core/settled-branch-is-stranded-again-at-each-restart`
- Found by: an independent tester (a model)
- Test: `TestABranchThatHasComeBackIsNotCountedInTheNextTerm` and `TestABranchIsCountedAgainIfTheTermThatRepaidItIsStranded` in `internal/protocol/ledger`

**How it showed.** A split healed while photos were being sent, and all that was accepted came back. At each later start of the post, `stranded_branches` was 1 for about 90 s, though nothing came.

**Cause.** Holders keep the pieces of unfinished updates. A settlement counts only in its own term, so each term's post fetches those pieces again. The count followed that work, and not what was owed.

**Fix.** The count leaves out what an earlier term has repaid. It does not if that term has an unpaid branch of its own, or if the node's log has a gap, since the new copies may then be missing.

**Not taken.** Sparing the fetch too. The post would then trust a repayment in place of its own log, and a mistake there would lose updates.

**Cost.** None. Each term still fetches the pieces once, which was 5.8 MB in the case.
