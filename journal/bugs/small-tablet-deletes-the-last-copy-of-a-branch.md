# A small tablet deleted the last copy of a branch on the post's old word
- State: fixed
- Kind: loss
- Case: `leads/small-tablet-deletes-the-last-copy-of-a-branch`, K5
- Found by: an independent tester (a model)
- Test: `TestAHolderThatHasShedKeepsABranchWhoseNewCopiesAreLost` in `internal/protocol/ledger`, `TestAHolderThatHasShedTheNewCopiesFetchesThemAsProof` in `internal/protocol/ledger`, `TestAPostThatFindsDamageTakesBackItsSettlements` in `internal/protocol/ledger/rescue`

**How it showed.** The post had a hole where 100 recovered updates lay. A tablet came back with the only other copy, and deleted it.

**Cause.** A holder that had shed the new copies took the settlement in their place, however old it was.

**Fix.** That exception is gone. The holder fetches the new copies in spare frames, reads them, and keeps what it does not find. A post that finds damage takes back its settlements, so that the branch is claimed again. It is published again once every tablet has said that it cannot mend the hole.

**Not taken.** Asking the post for a fresh word. Claims are merged as they spread, so a holder cannot tell an answer to its own question from one given an hour ago to another's. A token for each holder would cost a round, and a fetch of the branch, for each.

**Cost.** Such a holder fetches the stream from the fork as far as the new copies, and keeps its branch meanwhile.
