# A disk that is very slow to fail its reads holds its node for tens of seconds
- State: open
- Kind: hang
- Case: its test
- Found by: review
- Test: `TestAReaderAsksAFailingDiskForLittle` in `internal/protocol/ledger` (part of it skips while it shows)

**How it shows.** A reader on a disk that fails every read makes 34 reads in one turn of the node's loop, once for each file. At 0.1 s each that was 3.5 s on a real node. The half minute is arithmetic.
An independent tester (a model) then measured worse: 64 KB that took 0.5 s over each failure stalled the post's status for 46, 17 and 17 s. By reading, any good read starts the count again.
Where each failure took 1.5 s, a reader [waited five minutes](bad-patch-hides-the-rest-of-its-file.md) to get past 58 bad packets.

**Cause.** The log is read on the loop, which has no clock of its own, so a turn is bounded by a count. [That count](slow-read-errors-still-hold-the-posts-loop.md) cannot go much lower, or one bad sector would hide the rest of its file for a while.

**Why it is open.** The cure is to read only in the disk's jobs, which changes every caller of the log. It was not tried.
