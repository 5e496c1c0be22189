# One reader froze a node whose disk was slow to fail its reads
- State: fixed
- Kind: hang
- Case: its test
- Found by: review
- Test: `TestAReaderAsksAFailingDiskForLittle` in `internal/protocol/ledger`, `TestOnlyARunningNodeLeavesTheRestOfAFailingFileToItsJobs` in `internal/protocol/store`

**How it showed.** It was found by looking for more of [the post's freeze](read-errors-hold-the-posts-loop.md). Every read of a node with 33,000 packets was made to fail after 2 ms, and a program asked for update 1.
The node answered nothing for the three minutes that the run lasted. The post and a tablet did the same.

**Cause.** A file that cannot be opened is lost as a whole, but a read error lost just one packet. The search for the reader's place then tried the next packet that was held, and so on through the whole log, in one turn of the loop.

**Fix.** After 64 failed reads in a row, which is about 16 packets, the log counts the rest of that file as unreadable too. That deletes nothing. The disk's jobs read it again away from the loop, and bring back what is whole.
This is in the store, so it bounds every search of a node's own log. The offline tools have no later chance, so they still try each packet.

**Cost.** A long bad stretch hides the rest of its segment until a job has read it, and `damaged_packets` counts those too. A turn can still meet a few failures for each segment of the log.
