# A tablet is told of a hole for updates that the post delivers
- State: fixed
- Kind: promise
- Case: `storage/tablet-reader-told-hole-for-what-the-post-has`
- Found by: an independent tester (a model)
- Test: `TestATabletsReaderGetsAllThatThePostHasOfABlockWithHoles` in `internal/protocol/ledger`

**How it shows.** Two bits flipped in a packet of a block that only the post held. The post delivered 63 of its 64 updates and a tablet none, though 32 lie before the damage. [One bit is now mended](one-flipped-bit-loses-a-block-of-readings.md), which made the first form of the script pass. Review found that it still fails with two.

**Cause.** ledger/replica_intake.go `verified` needs every packet up to a signature, and fetch/lost.go `Absent` widens a loss to its block.

**Fix.** Before a tablet tells a reader of a hole, it fetches the *remains* of the blocks at its ends: the packets that the post still has, under a fresh signature. They travel as another
term's packets would, and go only to the readers' cache, so no log holds a packet that its neighbours could not check.

**Rejected.** Mending two bits from the checksum. That would pass the script, and do nothing for a lost sector.

**Cost.** One new message on the wire, and one more search before a hole is reported. [A promoted spare needs digests](spare-signs-no-remains.md) for the old post's packets.
