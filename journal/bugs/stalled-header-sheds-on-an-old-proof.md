# A card that stalls in the job that deletes can still take the last copy
- State: fixed
- Kind: loss
- Case: `stalled-header-sheds-on-an-old-proof`
- Found by: an independent tester (a model)
- Test: `TestADeletionWaitsForNoSyncOnceItsJobHasBegun` and `TestADeletionThatHasWaitedBehindASlowWriteIsNotMade` in `internal/protocol/store`

**How it shows.** As [a deletion behind a stalled sync](slow-card-sheds-on-an-old-proof.md), with the stall one sync later, in that of `log.state`. The tablet deleted the last copy of 16,384 updates 22 s after the post had lost its own.

**Cause.** The job saved the log's new floor before it deleted, and nothing looked at the time between the two.

**Fix.** The job has a clock. It checks [the deadline](../two-proofs-and-one-deadline.md), deletes, and only then saves the floor.

**Cost.** After a crash between the last two, the tablet fetches that segment again.
