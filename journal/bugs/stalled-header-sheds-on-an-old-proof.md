# A card that stalls in the job that deletes can still take the last copy
- State: open
- Kind: loss
- Case: `stalled-header-sheds-on-an-old-proof`
- Found by: an independent tester (a model)
- Test: `TestADeletionWaitsForNoSyncOnceItsJobHasBegun` in `internal/protocol/store` (skips while it shows)

**How it shows.** As [a deletion behind a stalled sync](slow-card-sheds-on-an-old-proof.md), with the stall one sync later, in that of `log.state`. The tablet deleted the last copy of 16,384 updates 22 s after the post had lost its own.

**Cause.** The job saves the log's new floor before it deletes, and nothing looks at the time between the two.

**Why it is open.** A job has no clock. The floor could be saved in a job of its own, but a deletion that then lapsed would leave a saved floor above a file that stays. Deleting first has a restart fetch the file again. Neither was tried.
