# A disk with no room for both copies of a branch stayed full for good
- State: fixed
- Kind: hang
- Case: `core/old-post-never-clears-its-branch`
- Found by: an independent tester (a model)
- Test: `TestAHolderWithNoRoomForBothCopiesFetchesTheNewOnesAsProof` in `internal/protocol/ledger`

**How it showed.** The old post's disk held 1.5 times its branch. It filled with the branch and half of the new copies. When the site was handed back to it, there was no post.

**Cause.** A holder deleted nothing until it had synced all the new copies, for which it needed the branch's room.

**Fix.** A holder whose disk is full fetches the new copies from other nodes as its proof, just as one does that has shed them.

**Not taken.** Reading the copies that the log keeps in memory. On an idle site they may be hours old, and say nothing of what any disk holds now. Freeing the front of the branch as it goes gives no room back, since that comes a whole segment at a time.

**Cost.** The new copies cross that node's links twice.
