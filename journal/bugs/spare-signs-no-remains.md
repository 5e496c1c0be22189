# After a promotion, a hole in the old post's packets costs tablets its block
- State: open
- Kind: promise
- Case: its test
- Found by: review
- Test: `TestATabletsReaderGetsAllThatAPromotedSpareHas`, which skips while it shows, and `TestAPostSignsNoRemainsOfWhatAnotherKeyMade` in `internal/protocol/ledger`

A post [signs afresh what is left of a block](tablet-reader-told-hole-for-what-the-post-has.md) only if its own key made that block. A promoted spare's readers get the rest of the old post's block, and a tablet's do not.

Take two runs. In one a sector of the spare's log has gone bad. In the other a thief has the spare, has blanked that sector, and has rewritten the packets beside it. The signature that could tell them apart needs the
lost packet, so a tablet sees the same in both. If it delivered, the thief's words would have an honest term's cursors, and no revocation would take them back.

**Why it is open.** That holds only while one signature covers several packets. With [a signature on each](damage-takes-a-branchs-batch.md), a tablet checked the spare's remains one by one, and the hole in the test shrank from
64 updates to 1. That fix was not kept, because it takes 6% more air.
