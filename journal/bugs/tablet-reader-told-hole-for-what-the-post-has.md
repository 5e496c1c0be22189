# A tablet is told of a hole for updates that the post delivers
- State: open
- Kind: promise
- Case: `storage/tablet-reader-told-hole-for-what-the-post-has`
- Found by: an independent tester (a model)
- Test: `test/open/storage/tablet-reader-told-hole-for-what-the-post-has.py`

**How it shows.** Two bits flipped in a packet of a block that only the post held. The post delivered 63 of its 64 updates and a tablet none, though 32 lie before the damage. [One bit is now mended](one-flipped-bit-loses-a-block-of-readings.md), which made the first form of the script pass. Review found that it still fails with two.

**Cause.** ledger/replica_intake.go `verified` needs every packet up to a signature, and fetch/lost.go `Absent` widens a loss to its block.

**Left to try.** Have the post sign what is left of the block.

**Meanwhile.** Read that stretch at the post.
