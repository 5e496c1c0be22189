# A post that was promoted while cut off lost to an earlier promotion if it restarted
- State: fixed
- Kind: wrong
- Case: `core/restart-forgets-the-later-promotion`
- Found by: an independent tester (a model)
- Test: `TestTheHighestTermWinsUntilTheOperatorSaysOtherwise` in `internal/protocol/ledger`

**How it showed.** The post was cut off, and a spare was promoted and restarted twice. The operator then promoted the post, which restarted once. At the heal it was fenced for good, though no clock was wrong.

**Cause.** [A word that is recalled after a restart](restart-makes-the-earlier-promotion-stand.md) yields to a rival whose term goes on from the node's own. But a post that is cut off opens no term, and one that works keeps its term.
So its own term was older than the word, and any rival went on from that.

**Fix.** The word is saved with the node's term and the length of its log at that moment. It yields only to a rival that has a later term or packet of this node's. Otherwise the ages decide.

**Cost.** About 70 bytes in `ledger.state`. If a post makes nothing after its word, and its clock stands still while it is off, it can now take over from a later promotion. No update is lost by that.

**Since then.** [The highest term wins](../the-panel.md#one-order-of-posts). Promotions have no ages, so this fix and its promise are gone, and the test pins the new rule.
