# A plain split gives one number to two orders
- State: fixed
- Kind: wrong
- Case: disks/plain-split-gives-one-number-to-two-orders, N65
- Found by: a tester (a model)
- Test: `TestNoSplitHasAPostOnEachSide` in `internal/protocol/ledger`

**How it showed.** The post and two of its panel were cut off. After 15 s "evacuate sector 4" and "stay in sector 4" were both accepted as number 11, with no operator.

**Cause.** A spare forced a term on the word of most of the site, and a post forced one after 15 s without its panel. Neither could know that the other had stopped.

**Fix.** Both rules are gone. A spare needs the panel, and the post leaves its panel only once its [heirs](../heirs-of-a-panel.md) have saved that. So N43, N46 and N49 again take a promotion.

**Cost.** The side with no proof waits for the other, or for `promote`, and says so. That makes the pauses of N67 and N68 longer.
