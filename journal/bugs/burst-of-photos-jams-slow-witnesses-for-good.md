# A burst of photos jammed two slow witnesses for good
- State: fixed
- Kind: hang
- Case: `burst-of-photos-jams-slow-witnesses-for-good`
- Found by: an independent tester (a model)
- Test: `TestASlowDiskGetsThroughMoreThanMemoryHolds` and `TestAPacketThatIsWithdrawnAfterItLeftMemoryStaysSoWhenItsWriteEnds` in `internal/protocol/store`

**How it showed.** The post's two witnesses were on a LAN, with cards that took 1 s over each sync. Sixty programs sent photos. Long after they had stopped, the post still refused an urgent order.
Each tablet received over a million frames, and saved nothing. The last release does the same.

**Cause.** A log's memory holds 16,384 packets, and the oldest make room, even while they are being written. The write then counted for none of them. They were fetched again, which pushed out the next write's packets, and so on.

**Fix.** What a write has made durable counts, whether or not memory has kept it, unless it was withdrawn or put again meanwhile. So every write makes progress. The order is now accepted 2 s after the load stops.

**What was weighed.** A node could stop asking while its memory is full. But one with a hung disk must go on relaying. Never evicting what is being written fails when one write has all of memory.
[Bounding the post's unrecorded packets](busy-post-takes-its-own-log-for-a-backup.md) did not help: the case still failed with that.

**A changed test.** `TestAStalledDiskShedsAndSaysSo` expected the one packet that its disk had been given to be missing. It now expects the next.

**Cost.** None. Such a tablet still receives some packets twice.
