# A patch that was slow to fail made a hole of the rest of its file
- State: fixed
- Kind: wrong
- Case: `bad-patch-hides-the-rest-of-its-file`
- Found by: an independent tester (a model)
- Test: `TestAPostCallsNothingAHoleThatItHasNotTriedToRead` in `internal/protocol/ledger`

**How it showed.** The post had the only copy in reach. 58 packets could not be read, and each failure took 1.5 s. A reader with `--skip-gaps` was told of a hole to the end of the file, and skipped 15,322 updates.

**Cause.** It came with [leaving the rest of a failing file to the disk's jobs](slow-read-errors-still-hold-the-posts-loop.md). Those packets count as lost until a job has read them, and a post waits only a minute for what it has failed to read.
The job took longer than that over the patch.

**Fix.** The log knows which lost packets nothing has tried to read. The post calls none of those a hole, however long the jobs take.

**Cost.** On a disk that is slow to fail all of a file, readers wait until the jobs have been through it.
In the case the reader now skips just the 58, but after 295 s. The script gives it 175 s, so as written it still fails, with a reader that is waiting. That is part of [an open bug](very-slow-read-errors-hold-the-loop.md).

**A wrong turn.** The first version noted the packets before it counted them as lost, which wiped the note. Its test caught that.
