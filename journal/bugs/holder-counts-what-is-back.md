# A holder warned for good of updates that were back in the stream
- State: fixed
- Kind: wrong
- Case: none, found by the random test
- Found by: review
- Test: `TestABlockKeptOnlyForADamagedPacketIsNotCounted` in `internal/protocol/ledger/rescue`, `TestRandomHoldersOfLargeUpdatesLoseNoneAndEndUpEmpty` in `internal/protocol/ledger`

**How it showed.** In 21 of 100 seeds every update came back, and some holder's `stranded_branches` stayed at 1.

**Cause.** A damaged holder came back after the others had let their parts go, in a later term. The post could not verify its blocks alone, so it never settled them, and the holder looks only at what is settled.

**Fix.** A settlement now also says when the post can make nothing of the rest. Holders then look for all that they hold in their own stream. They let go of what they find, and do not count a block that they keep only for a damaged neighbour.

**Not taken.** Settling those blocks. The holder would stop claiming them, and they may be just what a later holder needs.

**Cost.** One more round of claims, and a reading of the history at each such holder.
