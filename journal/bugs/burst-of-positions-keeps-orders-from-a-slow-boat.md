# A burst of positions kept orders from a slow boat
- State: fixed
- Kind: promise
- Case: `sizes/burst-of-positions-keeps-orders-from-a-slow-boat`
- Found by: a tester (a model)
- Test: `TestATableThatIsSlowerThanThePressSaysSoLongBeforeItLosesTrack`

**How it showed.** After 800,000 positions, the site's only order had not reached a boat on a link of 100 in 120 s.

**Cause.** A post whose table was behind, or still loading, logged every update with a subject as one that may end an order. An urgent reader fetches all of those.

**Fix.** The table [no longer falls behind](busy-post-falls-ever-further-behind-its-state.md), and such updates wait while it loads. The order now takes 1 s.

**What it cost.** While the table waits for a hole to be filled, they are still logged so.
