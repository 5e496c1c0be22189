# After churn, noise in the signal counted as a change for minutes
- State: fixed
- Kind: promise
- Case: none
- Found by: a study of stale hours
- Test: `TestNoiseDoesNotMakeAnOldShiftOfSignalANewChange` in `internal/protocol/admit`

**How it showed.** A site looked unsettled for up to 110 s after its churn had ended. Tablets count their minute from the last change, so one with a backlog asked the post to slow too late, and broke `admission`, `rate` and `delay`.

**Cause.** A change is a shift of three steps since the last one. Churn leaves many pairs two steps from there, and noise of one step later made up the third.

**Fix.** Unless the three steps come between one scan and the next, the change is dated from the scan at which the signal left its old value. That is never later than the true shift.
Forgetting the old value every eight scans was not taken. It can still date a change 8 s late, where the minute has 2 s to spare, and it misses a slow walk.
