# A disk that is very slow to fail its reads holds its node for tens of seconds
- State: fixed
- Kind: hang
- Case: its test
- Found by: review
- Test: `TestAReaderAsksAFailingDiskForLittle` in `internal/protocol/ledger`; `TestAPatchThatIsSlowToFailHoldsNeitherTheLoopNorTheWrites` and `TestADiskThatIsSlowToFailEverywhereIsSoonLeftToTheJobs` in `internal/protocol/store`

**How it shows.** A reader on a disk that fails every read makes 34 reads in one turn of the node's loop, once for each file. At 0.1 s each that was 3.5 s on a real node. The half minute is arithmetic.
An independent tester (a model) then measured worse: 64 KB that took 0.5 s over each failure stalled the post's status for 46, 17 and 17 s. By reading, any good read starts the count again.
Where each failure took 1.5 s, a reader [waited five minutes](bad-patch-hides-the-rest-of-its-file.md) to get past 58 bad packets.

**Cause.** The log is read on the loop, and had no clock, so a turn was bounded by a count. [That count](slow-read-errors-still-hold-the-posts-loop.md) cannot go much lower, or one bad sector would hide the rest of its file for a while.

**Fix.** The log has a clock, and whoever meets a failure that took over 50 ms stops reading. The loop leaves that whole file to the jobs, and reads only what they bring back. If the next file fails too, it leaves 16 times as many.
A job ends at such a failure, so writes get their turn. It goes on at the next 64 packets, and comes back for the rest of the patch when the whole parts are in.

| failures that the loop waits for, in the tests | before | after |
| --- | --- | --- |
| A patch of 58 packets, read forwards, backwards or at random | 72 to 129 | 1 |
| 100 files that fail everywhere | 119 | 3 at most |

**Not taken.** Reading only in jobs would spare the one failure too, but changes every caller of the log.

**Cost.** The good packets of that file are unreadable for some seconds. A reader that is to skip the patch still waits until each of its packets has failed once, since nothing else shows that it is a hole.
