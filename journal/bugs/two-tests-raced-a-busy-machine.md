# Two tests failed if the machine was slow
- State: fixed
- Kind: promise
- Case: their own, with many copies on few cores
- Found by: review
- Test: `TestABranchOnASlowDiskLeavesTimeForTheLinks` in the root package, and `TestPublishInterruptedOnAFullPipeGivesItsKey` in `cmd/tidecast`

**How it showed.** With the race detector and far more work than cores, the first waited in vain in 4 runs of 13, and never lost a link. The second once said "the pipe took 0 bytes".

**Cause.** The first gave its slow work the minute that is meant to catch a hang, and that work takes 32 s at ordinary load. The second gave a write 200 ms, which passed before the write began.

**Fix.** The slow work may take the 4500 reads that the minute allowed, and takes about 950. It fails if a minute passes without one. The load and the checks of links and of the disk's share are the same.
The pipe is written to until it has taken something.

**Cost.** None.
