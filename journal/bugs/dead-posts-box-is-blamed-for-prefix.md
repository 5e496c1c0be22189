# Updates that died unrecorded with the post's box were called forged
- State: fixed
- Kind: wrong
- Case: `lab/dead-posts-box-is-blamed-for-prefix`
- Found by: an independent tester (a model)
- Test: `TestWhatADeadBoxSentIsInItsRecordsAndIsSentAgainAsItWas` in `internal/lab/cluster`

**How it showed.** If the post's box was killed, `check` broke `prefix` for the last half second of right deliveries.

**Cause.** `updates.csv` was saved once a second, after its updates had been sent.

**Fix.** No update is sent before its row is synced. Those that are due share one sync, up to 256.

Leaving those numbers unjudged would have been a new excuse. Working them out from the scenario fails under `max`, where the bytes depend on when an update was taken.

**Cost.** An offer on real processes waits for one sync of the records, and its delay includes that.
