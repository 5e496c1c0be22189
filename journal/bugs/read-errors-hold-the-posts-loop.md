# While its disk failed reads, the post answered nothing for half a minute at a time
- State: fixed
- Kind: hang
- Case: `storage/passing-read-error-publishes-a-retry-twice`
- Found by: review
- Test: `TestOneStepAsksAFailingDiskForLittle` in `internal/protocol/ledger/repeat`, `TestAPacketThatCannotBeMendedCostsNoReadingOfItsBlock` in `internal/protocol/store`

**How it showed.** The case passed, but timed out now and then on a busy machine. Timing each request showed that even in a run that passed, one offer took 32 s.

**Cause.** A read error empties the index, so the post reads its log again, 4,096 packets in each turn of its loop. Each packet that failed then had
[its whole block read](one-flipped-bit-loses-a-block-of-readings.md), in search of a flipped bit. That made about 280,000 failing reads in one turn. The case's tracer takes 0.1 ms over each, and a bad disk can take far longer.

**Fix.** The block is read only if the packet's own slot can be read, and looks one bit from right. A packet that fails counts as 64 of a step, so a turn meets at most 64 ([now fewer](slow-read-errors-still-hold-the-posts-loop.md)). The same offer is answered in 0.2 s.

**A wrong guess.** The timeouts were first put down to the busy machine.

**Cost.** The index passes over unreadable packets more slowly: a whole segment of them takes 0.3 s at the post, and 10 s at a spare.
