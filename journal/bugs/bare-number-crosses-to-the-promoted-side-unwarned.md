# A bare number from the other side of a split got no notice on the promoted side
- State: fixed
- Kind: wrong
- Case: `remains/bare-number-crosses-to-the-promoted-side-unwarned`
- Found by: a tester (a model)
- Test: `TestOnlyAWholeCursorTellsTheSidesOfASplitApart` in `internal/protocol/ledger`

**How it showed.** A reader that had read up to 15 asked a tablet of the promoted side for `after=15`, and so never got five orders.

**Cause.** A node gave the notice only once it had word of the other history, though it knew that its own term was forced at 10.

**Fix.** Until that word comes, a number beyond the fork gets the notice, unless this node has already given that number to a reader. So a program that keeps only numbers is sent back once, and not at every reconnection.

**What it cost.** A reader that moves between nodes of the promoted side may get a needless notice, [until the post has heard from all](bare-numbers-are-sent-back-for-good.md). One that comes to a node whose other readers are already past its number [still gets none](bare-number-does-not-say-what-was-read.md).
