# The final export passed though accepted updates were known to be missing
- State: fixed
- Kind: loss
- Case: `operator/promotion-makes-a-short-export-pass`, `operator/final-export-after-republish-lacks-what-the-post-knows-of`, `operator/export-of-a-spare-in-a-rescue-passes-every-check`, `operator/export-calls-a-whole-record-short-for-good`, `operator/revoked-liars-claim-fails-every-export`
- Found by: an independent tester (a model)
- Test: `TestWhatAMarkCoversBeyondAPromotionIsOwed`, `TestWhatARulingAdmitsIsOwed`, `TestEveryNodeKnowsWhatABranchOwesAndHearsThatItIsPaid`, `TestAClaimThatNoMarkProvesEndsWithARevocation` and `TestADebtThatAnotherPostHasPaidIsNotOwed` in `internal/protocol/ledger`

**How it showed.** A spare's export failed for lack of 136 packets. After `promote`, the same export passed with 34 of 170 updates, and the runbook's next step wipes the site. So did the post's after a `republish` whose
holders were off, and a spare's during a rescue. The other way round, a post that had been replaced during a rescue called the whole record short for good.

**Cause.** [The first fix](final-export-during-a-rescue-passes-every-check.md) made a debt only from a claim, only at the post, and let only that post's own settlement pay it.

**Fix.** `ledger/debts`. Signed evidence that a packet was accepted and is not in the stream makes a debt: a mark beyond the fork, or a ruling. Every node saves what is owed and what is repaid, and neighbours add theirs up.
Packets are named by the term that made them, since a mark and a holder may call the same ones by different branches. Settlements are forgotten on leaving their line of terms, and never cover withheld packets.

**A fix that failed.** At first a claim made a lasting debt too. The same tester had a stolen tablet claim 256 packets that never existed, and every export failed for good, even after its revocation.
A claim now counts only at the post, and [only until the next revocation](holder-leaves-and-export-passes.md). A changed program could still tell a false account, which nothing takes back.

**Options that lost.** Finding repayment in the stream, by origins, misses updates that their publishers sent again. Having debtors claim would keep the post searching for packets that nobody holds. Repeating old
settlements in a new term would silence the holders of a branch that has been stranded again.

**Cost.** A message on each link while anything is owed, and 28 bytes of state for each branch. If the holders never return, every export exits 1, which is true.
