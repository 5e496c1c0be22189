# A packet that is damaged on every disk takes its batch from a branch
- State: open
- Kind: loss
- Case: its test
- Found by: review
- Test: `TestABatchThatIsDamagedOnABranchsOnlyHolderIsKeptAndNotPublished` in `internal/protocol/ledger`

The updates in a packet that no disk has whole are gone, and so are those that were compressed against them. [One flipped bit](one-flipped-bit-loses-a-block-of-readings.md) is mended. The checksum could find a second, but not the bytes of a lost sector.

In a branch, the rest of that packet's batch is not published either. One signature covers the batch, and cannot be checked without all of it. The new post would have only the holder's word, and a stolen tablet could
then publish anything by blanking one packet. The holder keeps the block, in case another has the packet. Signing every packet would end this for new packets only, at 64 bytes and a check for each.

**Why it is open.** A second reader did not find it shown that no fix is possible. A hash or signature for each packet would keep the rest of the batch.
