# A post whose clock was reset beat a later promotion
- State: fixed
- Kind: wrong
- Case: `TestAPromotionAtAPostThatIsAcceptingStands` under `TestRealNodesIgnoreTheWallClock`
- Found by: review
- Test: `TestTheHighestTermWinsUntilTheOperatorSaysOtherwise` in `internal/protocol/ledger`

**How it showed.** CI failed in the run with a spoilt wall clock. A spare was promoted and stopped, the post was promoted later, and the spare came back. The spare stayed the post.
Run by itself with that clock, the test failed 11 times in 30. The clock picks one of three days at each reading, so it goes back over a restart one time in three. The test had passed in every run before, by luck.

**Cause.** A node whose clock has gone back [drops its word](restart-makes-the-earlier-promotion-stand.md), so that it cannot pass for the later. Its calls then give an age of 0. The other node took that for the youngest age of all, and gave way.
The manual says that a node whose clock was reset may lose. Here it won, over a node that had done nothing wrong.

**Fix.** A rival with no age counts as the earlier. It still stands if its history has a term or a packet that the other node made after its word, as after any plain failover. The other node waits for the rival's opening, to see that.
The real test then passed 60 times in 60, unchanged.

**Wrong guesses.** I first thought the test wrong, since it orders two promotions under a clock that jumps. But the winner's clock is never read in it. I also weighed a lower bound, the saved age plus the time since the start.
That proves only some orders, and would leave the rest to the terms. Without the proof from history, the second test fails: an old post that was only cut off deposes its successor.

**Cost.** A post that was promoted later, and has restarted with its clock reset, now loses to an earlier promotion whose work it lacks. Before, the higher term won. No update is lost either way.

**Since then.** [The highest term wins](../the-panel.md#one-order-of-posts). Promotions have no ages, so this fix and its promise are gone, and the test pins the new rule.
