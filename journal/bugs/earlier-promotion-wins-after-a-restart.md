# Of two promotions across a split, the earlier wins if its post has restarted
- State: open
- Kind: wrong
- Case: N66
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestTheHighestTermWinsUntilTheOperatorSaysOtherwise` in `internal/protocol/ledger`, which pins it

Two spares are promoted across a split. The one that was promoted first stays the post if it has restarted meanwhile, since its term is then the higher.

**What is fixed.** Its older values no longer replace the other side's newer ones, since [recovered updates are judged by their age](../superseded-updates.md). `TestTheLaterValueStandsThoughTheEarlierPromotionWins` shows that.
What is left is only which of the two has the role. The other says `fenced`, and `promote` there moves it.

**Proof.** This covers only wrong clocks. Two sides that share no message each see the same whichever was promoted first, if their clocks are set to match. So no rule picks the later in both runs. A tester (a model) upheld that much.

**Weighed, and not built.** With right clocks the later could promote itself again when they meet. But the other may be cut off again by then, so one `promote` would make a second branch.
It could instead ask for the role as a post does from its stand-in, which makes no branch. That needs the first term of each promotion to be dated and kept, and a hand-back that ends a promotion.

**A second reader upholds the proof only for wrong clocks,** and names the dated hand-back as the fix.
