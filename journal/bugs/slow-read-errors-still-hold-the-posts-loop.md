# Reads that failed slowly still held the post for 26 s at a time
- State: fixed
- Kind: hang
- Case: `slow-read-errors-still-hold-the-posts-loop`
- Found by: an independent tester (a model)
- Test: `TestOneStepAsksAFailingDiskForLittle` in `internal/protocol/ledger/repeat`, and `TestAReaderAsksAFailingDiskForLittle` in `internal/protocol/ledger`

**How it showed.** Every read at the post failed, and took 0.1 s to. Its status answered nothing for 26 s.

**Cause.** [The first fix](read-errors-hold-the-posts-loop.md) let one turn of the loop meet 64 packets that fail, and each cost about four reads.

**A fix that was not enough.** Ending the index's step at the first error left pauses of 13 s. Other readers of the log each went on to the limit of 64 failures in a row.

**Fix.** Besides that, a disk that has just failed is not asked twice for one packet, nor searched for a flipped bit. So a bad sector now makes about a dozen failures, and the limit is 20. The longest pause in the case is 3.5 s.
The two tests now allow 8 and 40 reads, where they allowed 400 and 200. I first guessed 30 for the second, but its reader makes 34 in every run.

**Cost.** The loop [still waits for those few reads](very-slow-read-errors-hold-the-loop.md). A packet whose read fails just once, while others are failing, waits for the disk's next job.
