# An import made a post forget when it was promoted
- State: fixed
- Kind: wrong
- Case: `import-erases-the-later-promotion`
- Found by: an independent tester (a model)
- Test: `TestAnImportLeavesAPromotedPostInItsRole` in `internal/protocol/ledger`

**How it showed.** Two nodes were promoted apart. After an import into either, even of nothing, the earlier one took the site at the heal.

**Cause.** A tool opens a post's ledger as a tablet's, with no clock. The election still started there, could not tell the promotion's age, and dropped it. An import into the earlier post showed [a second bug](reset-clock-makes-the-earlier-promotion-stand.md).

**Fix.** Without a post's key, the election neither starts nor judges the post's record. The post does both at its next start. That also mends [an imported revocation](import-of-a-revocation-stops-the-post.md).

**Cost.** None.

**Since then.** [The highest term wins](../the-panel.md#one-order-of-posts). Promotions have no ages, so this fix and its promise are gone, and the test pins the new rule.
