# Three tests failed if the machine was slow
- State: fixed
- Kind: promise
- Case: their own, with many copies on few cores
- Found by: review
- Test: `TestABranchOnASlowDiskLeavesTimeForTheLinks` in `internal/node`, and `TestPublishInterruptedOnAFullPipeGivesItsKey` and `TestAPromotionThatTheRevokingNodeMissedIsWithheldUntilItIsRepublished` in `cmd/tidecast`

**How it showed.** With the race detector and far more work than cores, the first waited in vain in 4 runs of 13, and never lost a link. The second once said "the pipe took 0 bytes".
The third found nothing withheld, in 2 runs of about 120.

**Cause.** The first gave its slow work the minute that is meant to catch a hang, and that work takes 32 s at ordinary load. The second gave a write 200 ms, which passed before the write began.
The third stopped a tablet as soon as the post accepted, which takes only two others. A tablet that has never heard of a term rightly ends none by a revocation.

**Fix.** The slow work may take the 4500 reads that the minute allowed, and takes about 950. It fails if a minute passes without one. The load and the checks of links and of the disk's share are the same.
The pipe is written to until it has taken something. A test's mesh counts as started only once every node knows the term.

**Cost.** None.
