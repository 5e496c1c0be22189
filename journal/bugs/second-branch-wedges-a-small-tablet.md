# A second branch kept a small tablet full for good
- State: fixed
- Kind: hang
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAFullDiskSweepsOneBranchToMakeRoomForTheNext` in `internal/protocol/ledger/rescue`

**How it showed.** A tablet with a disk of 48 MB held a branch of 30 MB, and filled up with the new term. It then lost a second promotion. After both branches were back in the stream it still stored nothing.

**Cause.** The sweep rested while any tail was being moved to the shelf. The second tail needed room, and only the sweep of the first branch could free it.

**Fix.** Between the tries of a move that has failed, the sweep goes on with every other branch. The branch that is being moved is left alone, since the sweep cannot judge a part of it.

**A fix that failed.** At first only the sweep went on. It emptied the first branch and freed nothing, because the files go in a later step, which rested too.

**Cost.** None.
