# A packet that is damaged on every disk takes its batch from a branch
- State: fixed
- Kind: loss
- Case: its test
- Found by: review
- Test: `TestDamageOnABranchsOnlyHolderCostsOnlyItsOwnPacket`, `TestAHolderCannotRewriteThePacketsBesideADamagedOne` and `TestADamagedBatchWithNoDigestsIsKeptAndNotPublished` in `internal/protocol/ledger`

The updates in a packet that no disk has whole are gone, and so are those that were compressed against them. [One flipped bit](one-flipped-bit-loses-a-block-of-readings.md) is mended. The checksum could find a second, but not the bytes of a lost sector.

In a branch, the rest of that packet's batch was not published either. One signature covers the batch, and cannot be checked without all of it. The new post would have only the holder's word, and a stolen tablet could
then publish anything by blanking one packet. The holder keeps the block, in case another has the packet.

**A fix that worked, and was not kept.** The post signed every packet, and each carried a 16-byte hash of the one before, so that a tablet still checked one signature for a batch. In the test, one update was lost and not
its batch. It took about 100 lines, and no slot grew. Two other tests still failed on it, and were not traced. But it adds about 67 bytes to each frame, which is 6% where air is paid for by the byte, and shaped links already [miss `rate` narrowly](shaped-link-is-left-idle.md).

| step on the way | what happened |
| --- | --- |
| Make each packet a batch of its own | A far tablet checked 258 signatures a second, where the limit is 70. Checks came at other times, and trial 31001103 missed `delay`. |
| Skip the check of any packet that the next one's hash names | Unsound. A signature may also cover an earlier release's packets before it, and a hash does not. |

**Fix.** A signature covers [a list of digests](../a-digest-for-each-packet.md), and each node keeps the list with a copy of the signature in a second file. The post fetches it for any packet whose run stays broken.
In the test, eight damaged packets now cost eight updates.

**Cost.** About 3% more disk where there is room, and no air. The run is still lost if its digests are too, or if an earlier release signed it.
