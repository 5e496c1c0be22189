# A tablet in reach waits over a minute for a link if more than 15 others must move first
- State: open
- Kind: promise
- Case: N84
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestARowOfThirtyMovesUpWithinAMinute` in `internal/protocol/peers` (skips while it shows)

A tablet in reach still waits over a minute for a link if more than 15 others must move first.

At 89f110f the evidence was in b7dffd8f; bugs/tablet-in-reach-stays-unattached; design/links.md.

**Cause.** The request for a slot goes along the row by beacons, a hub at each scan. Each tablet then moves only once the one before it has left a slot. That is about 3 s a hub in all.

**Why it is open.** Nothing was built since [the last fix](tablet-in-reach-stays-unattached.md). Quicker steps would only lengthen the row that misses its minute. The request would have to go by links, and all would have to move at once, each giving up its only link before it has another.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out the choice of links.
