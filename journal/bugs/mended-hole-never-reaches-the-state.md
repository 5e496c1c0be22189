# A mended hole never reached the state while an earlier one stayed
- State: fixed
- Kind: wrong
- Case: `state/mended-hole-never-reaches-the-state`
- Found by: an independent tester (a model)
- Test: `TestEveryMendReachesTheTabletsOfAQuietSite` in `internal/protocol/ledger/pager`, and `TestATabletLooksAgainForEachOfItsHoles`

**How it showed.** Every node could read a road's closure again, and every state still had it open.

**Cause.** A table remembered only its first hole. And a page said only that it was partial, so a tablet could not tell a better one from the one that it had.

**Fix.** A table keeps the set of packets that it lacks, has them searched for while it has a reader, and is made again when any comes. A partial page has a checksum of that set, and a tablet starts again when a sweep has another.

**Cost.** Four bytes in a partial page, and up to two sweeps for each mend.
