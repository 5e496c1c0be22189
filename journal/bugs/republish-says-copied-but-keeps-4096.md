# `republish` said that the node had what it had only checked
- State: fixed
- Kind: promise
- Case: `rulings2/republish-says-copied-but-keeps-4096`
- Found by: an independent tester (a model)
- Test: `TestALongBranchNeedsNoHolderOnceAPostWithRoomHasRuled` in `internal/protocol/ledger`

**How it showed.** 8,000 updates were republished, and the crew left 2 s later. Readers got about 5,200, and the post warned of the rest.

**Cause.** [The node kept only sums](republish-fills-the-post-for-good.md) beyond 4,096 packets, however much room it had.

**Fix.** It keeps them all if they take under half of the room that dismissed packets may have. The command and the manual say what to do otherwise.

**Cost.** None.
