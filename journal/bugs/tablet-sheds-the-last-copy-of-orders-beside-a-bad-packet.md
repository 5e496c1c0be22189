# A tablet shed the last copy of 57 orders beside a bad packet
- State: fixed
- Kind: loss
- Case: `disks/tablet-sheds-the-last-copy-of-orders-beside-a-bad-packet`, N148
- Found by: an independent tester (a model)
- Test: `TestATabletShedsNoLastCopyBesideABadPacket` in `internal/protocol/ledger`

**How it showed.** A tablet with a quota read 149 orders that no other node had. It then shed their segment, and 57 of them were in no log.

**Cause.** It asked of a proof only its own whole blocks, and any odd packets that would complete one. [Nobody could fetch the others](one-bad-packet-hides-the-orders-after-it.md), so they were thought worthless. The simulator's watch on deletions looked only at whole blocks too.

**Fix.** A proof must list every packet that the tablet has. The simulator watches every packet. It judges by its own knowledge whether the site had room for a second copy, and no longer by the node's word, nor does a branch somewhere excuse anything.

**Cost.** A tablet keeps a segment for good if it has a packet there that nothing can prove to others. That takes a hole, and digests that are lost or were never made.
