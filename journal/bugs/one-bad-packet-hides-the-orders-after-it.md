# One bad packet hid the rest of its block from every other node
- State: fixed
- Kind: loss
- Case: `disks/one-bad-packet-hides-the-orders-after-it`, N146
- Found by: an independent tester (a model)
- Test: `TestABadPacketOnTheOnlyHolderCostsTheSiteOnlyItself` in `internal/protocol/ledger`

**How it showed.** The only holder of 150 orders had one packet overwritten, and read the other 149. The new post and another tablet called 57 of them a hole.

**Cause.** The fetcher rounded each loss out to whole blocks, from the time when one signature covered a block. And a fetched block was kept only up to its first missing packet. The simulator excused any block with a hole, so no trial could show it.

**Fix.** A loss is exact to the packet. A block with a hole is proved batch by batch, and by digests beside the hole, as a branch already was. Only a packet that has come, shares a signature with a lost one, and has no digests, counts as lost with it. The simulator now owes every update that some disk can read and prove.

**Cost.** A second or two for the digests beside each hole. Blocks without a hole are still checked in order, since a search of the digests for each part of a block would read their file again and again.
