# After a restart, the earlier of two promotions stood
- State: fixed
- Kind: wrong
- Case: `leads/restart-makes-the-earlier-promotion-stand`, K17, X7
- Found by: an independent tester (a model)
- Test: `TestTheHighestTermWinsUntilTheOperatorSaysOtherwise` in `internal/protocol/ledger`

The spare that was promoted later restarted once, and was fenced at the heal.

**Cause.** A promotion's age lived only in memory.

**Fix.** The post saves that age each minute, with its time of day. A start adds the time that it was off. No two nodes' clocks are compared. A fenced node forgets its promotion once the winner
has shown a later one, so an old word cannot rise again.

**Wrong turn.** I first took an unknown time off for none. `TestABranchThatIsTheHistoryAgainMendsTheStream` has no clock, and there a spare that had long been dead came back looking
young, and deposed the working post. A node whose clock has gone back now drops its word. A recalled word also yields to a rival whose term goes on from the node's own.

**Limit.** With a clock that is reset, or stands still while the node is off, nothing can tell which was later. The terms then decided, which was [a bug too](reset-clock-makes-the-earlier-promotion-stand.md), or the wrong age does. No update is lost either way.

**Since then.** [The highest term wins](../the-panel.md#one-order-of-posts). Promotions have no ages, so this fix and its promise are gone, and the test pins the new rule.
