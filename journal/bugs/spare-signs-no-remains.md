# After a promotion, a hole in the old post's packets costs tablets its block
- State: fixed
- Kind: promise
- Case: its test
- Found by: review
- Test: `TestATabletsReaderGetsAllThatAPromotedSpareHas` and `TestAPostsWordDoesNotVouchForWhatAnotherKeyMade` in `internal/protocol/ledger`

A post [signs afresh what is left of a block](tablet-reader-told-hole-for-what-the-post-has.md) only if its own key made that block. A promoted spare's readers get the rest of the old post's block, and a tablet's do not.

Take two runs. In one a sector of the spare's log has gone bad. In the other a thief has the spare, has blanked that sector, and has rewritten the packets beside it. The signature that could tell them apart needs the
lost packet, so a tablet sees the same in both. If it delivered, the thief's words would have an honest term's cursors, and no revocation would take them back.

**Fix.** That held only while a signature needed all its packets. The spare now sends the remains of any block, and a tablet checks those of another key one by one, by [their digests](../a-digest-for-each-packet.md).
The hole in the test shrank from 64 updates to 1. A spare that rewrites the packets beside it still gets none delivered.
