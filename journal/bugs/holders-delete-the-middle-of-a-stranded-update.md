# Holders deleted blocks that a stranded update passed over
- State: fixed
- Kind: loss
- Case: `branches/holders-delete-the-middle-of-a-stranded-update`
- Found by: an independent tester (a model)
- Test: `TestASweepKeepsAllThatAnUnprovenUpdatePassesOver` in `internal/protocol/ledger/rescue`, `TestRandomHoldersOfLargeUpdatesLoseNoneAndEndUpEmpty` in `internal/protocol/ledger`

**How it showed.** Urgent orders overtook a report of 50 KB, so that many blocks lay between its pieces. It never came back, though all four of its holders did.

**Cause.** A holder kept the blocks that had a piece of an unproven update. But a reader needed every packet between the pieces, to be sure that none had another.

**Fix.** There are two, and either would do for new packets. A piece of version 8 says where the last one is. And a holder keeps a block while it keeps the start of any update that passes over it, which branches of older releases need.

**Not taken.** Dropping only from the front. One update that a crash left unfinished would then keep the whole of a branch for good.

**Cost.** A chain of large updates behind an unproven one stays on the shelf with it.
