# Of two promotions across a split, the earlier kept the role if its post had restarted
- State: fixed
- Kind: wrong
- Case: N66
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestTheLaterOfTwoPromotionsGetsTheRoleThoughTheEarlierHasRestarted` in `internal/protocol/ledger`

**How it showed.** Two spares were promoted across a split. The one that was promoted first stayed the post if it had restarted meanwhile, since its term was then the higher.

**Fix.** The highest term still wins when they meet, and [recovered updates are judged by their age](../superseded-updates.md). The later of the two then asks for the role, as a post does from its stand-in. That opens a sure term, and makes no branch.
I had thought that this needed a new date. But each promotion's first term is a fact that every node keeps, and its nonce begins with the time.

The later could instead have promoted itself again. But the other may be cut off again by then, so one `promote` would make a second branch.

**Cost.** The role moves once more, at least 10 s after the sides meet. A node with `--no-takeover` asks for nothing, and stays `fenced` (`TestTheHighestTermWinsUntilTheOperatorSaysOtherwise`).
Only promotions with one count are compared, so a side that has opened terms under two promotions still outranks a side with one.

**Proof,** for wrong clocks alone. Two sides that share no message each see the same whichever was promoted first, if their clocks are set to match. So no rule picks the later in both runs. A second reader upheld that much, and named the dated hand-back as the fix for the rest.
