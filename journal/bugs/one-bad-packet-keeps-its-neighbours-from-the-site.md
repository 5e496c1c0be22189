# One bad packet kept those that were signed with it from the site
- State: fixed
- Kind: loss
- Case: `disks/one-bad-packet-keeps-its-neighbours-from-the-site`, N63
- Found by: an independent tester (a model)
- Test: `TestABadPacketOnTheOnlyHolderCostsTheSiteOnlyItself` in `internal/protocol/ledger`

**How it showed.** The only holder read 199 of 200 updates. The other nodes called 31 to 44 of them a hole.

**Cause.** As in [the case of single orders](one-bad-packet-hides-the-orders-after-it.md). Besides, digests had only the room that the log left over, so a tablet with a quota of 40MB kept none at all.

**Fix.** The same. A segment's room now includes its digests, which go only when it does.

**Cost.** A segment counts as 19.7 MB of a quota or a disk, and not 18.9. That allows for three packets to a signature. The worst case, with two, is 19.9, and to allow for it cost a third copy in `TestSmallDisksKeepRoomAndThreeCopiesByDefault`. With 19.7 and the ballast, that disk had next to nothing to spare, and 3 of 4 runs failed. So a disk, unlike a quota, goes by what its digests really take.
