# A reader of the latest was moved on after it had been given its place
- State: fixed
- Kind: wrong
- Case: `clients/latest-skips-after-a-break`, `clients/latest-skips-when-a-neighbour-joins`
- Found by: an independent tester (a model)
- Test: `TestAPlaceThatIsFixedStaysThroughABreak` in `internal/protocol/ledger`

**How it showed.** A reader saved its place, its tablet was away for 5 s, and the 200 updates of that time were never printed. A tablet that stayed linked dropped a photo whenever a neighbour had just joined.

**Cause.** The node guessed that it had been away from how far its mark leapt, and moved every reader that had yet to get an update. A photo is such a leap.

**Fix.** `Start` fixes the place once, when the node hears a confirmed post, and the guess is deleted. From then on the reader has an ordinary cursor. [What was heard lapses](../what-was-heard-lapses.md) has the design.

**Wrong turns.** The old code also moved the place when the live run jumped past it. Now the block at the place is fetched, so that its number can be known.

**Cost.** A reader that was placed before a long break now reads the whole backlog in order, as one that has had an update always did.
