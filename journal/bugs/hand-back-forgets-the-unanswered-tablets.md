# A change of post forgets the tablets that a promotion went without
- State: fixed
- Kind: loss
- Case: hand-back-forgets-the-unanswered-tablets, final-record-lacks-what-a-boat-accepted
- Found by: a tester (a model)
- Test: `TestTheSuccessorOfAPromotedPostListsThoseThatItWentWithout` and `TestNoSplitHasAPostOnEachSide` in `internal/protocol/ledger`

**How it showed.** Tablets that were off held the only copies of some updates. The post named nobody as `Unanswered`, so the runbook's last steps would have wiped them.

**Cause.** The list was only on the disk of the post that had forced its term. A post that left its panel on a timer kept none at all.

**Fix.** A post that follows another's forced term lists every member that it has not heard from. No post forces a term by itself any more: see [heirs](../heirs-of-a-panel.md).

**Cost.** Such a post may list a tablet that its predecessor had heard from.
