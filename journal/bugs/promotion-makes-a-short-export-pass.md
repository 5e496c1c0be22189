# The final export passed though accepted updates were known to be missing
- State: fixed
- Kind: loss
- Case: `operator/promotion-makes-a-short-export-pass`, `operator/final-export-after-republish-lacks-what-the-post-knows-of`, `operator/export-of-a-spare-in-a-rescue-passes-every-check`, `operator/export-calls-a-whole-record-short-for-good`, `operator/revoked-liars-claim-fails-every-export`
- Found by: an independent tester (a model)
- Test: `TestWhatAMarkCoversBeyondAPromotionIsOwed`, `TestWhatARulingAdmitsIsOwed`, `TestEveryNodeKnowsWhatABranchOwesAndHearsThatItIsPaid`, `TestAClaimThatNoMarkProvesEndsWithARevocation` and `TestADebtThatAnotherPostHasPaidIsNotOwed` in `internal/protocol/ledger`

**How it showed.** A spare's export failed for lack of 136 packets. After `promote`, the same export passed with 34 of 170 updates, and the runbook's next step wipes the site. So did the post's after a `republish` whose
holders were off, and a spare's during a rescue. The other way round, a post that had been replaced during a rescue called the whole record short for good.

**Cause.** [The first fix](final-export-during-a-rescue-passes-every-check.md) made a debt only from a claim, only at the post, and let only that post's own settlement pay it.

**Fix.** `ledger/debts`. Signed evidence that a packet was accepted and is not in the stream makes a debt: a mark beyond the fork, or a ruling. Unpaid marks flood, and the post signs a fact for what it has published.
Packets are named by the term that made them, since a mark and a holder may call the same ones by different branches. A repayment never covers withheld packets.

**A fix that failed.** At first a claim made a lasting debt too. The same tester had a stolen tablet claim 256 packets that never existed, and every export failed for good, even after its revocation.
A claim now counts only at the post, and [only until the next revocation](holder-leaves-and-export-passes.md).

**Options that lost.** Finding repayment in the stream, by origins, misses updates that their publishers sent again. Having debtors claim would keep the post searching for packets that nobody holds. Repeating old
settlements in a new term would silence the holders of a branch that has been stranded again.

**Cost.** A mark on each new link while anything is owed, and a few facts for each branch. If the holders never return, every export exits 1, which is true.
