# A post that a thief had deposed lost to an earlier promotion
- State: fixed
- Kind: wrong
- Case: `revoked-thief-makes-the-earlier-promotion-stand`
- Found by: an independent tester (a model)
- Test: `TestTheHighestTermWinsUntilTheOperatorSaysOtherwise` in `internal/protocol/ledger`

**How it showed.** Two spares were promoted apart. A thief deposed the later for a moment, and was revoked. That spare carried on, but was fenced at the heal. No clock was wrong.

**Cause.** It had forgotten its word when it gave way to the thief. Its calls then gave no age, and [my fix for reset clocks](reset-clock-makes-the-earlier-promotion-stand.md) had just made that count as the oldest.
I had thought only of clocks, upgrades and backups as ways to have no age.

**Fix.** A word that gives way is kept, with the term that beat it. It counts again if a revocation ends that term.

**Cost.** A fenced post keeps about 200 bytes more in `ledger.state`.

**Since then.** [The highest term wins](../the-panel.md#one-order-of-posts). Promotions have no ages, so this fix and its promise are gone, and the test pins the new rule.
