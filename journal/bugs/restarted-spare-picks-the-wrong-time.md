# A spare whose clock had been put right stood in a day ahead, or turned the stream back
- State: fixed
- Kind: wrong
- Case: `order6/spare-whose-clock-was-put-right-ends-every-value` and `order6/spare-that-returns-with-the-right-time-turns-the-stream-back`
- Found by: an independent tester (a model)
- Test: `TestASpareWhoseClockWasPutRightAddsNoOldErrorToIt` and `TestARestartedSpareChoosesItsTimeOnlyOnceItHasTheStream` in `internal/protocol/ledger`

**How it showed.** A spare that had been a day slow restarted with the right time, and heard no post. It stood in a day ahead, and a road's closure of six hours ended everywhere. Another went back 49 s. Both came of [saving the clock's error](restarted-spare-goes-by-its-own-clock.md).

**Cause.** It ruled out its own clock if that was at all behind the stream, as it is beside a post that is two minutes fast. And it chose before it had caught up.

**Fix.** It chooses once it leads, takes the nearer of the two times to the stream's last, and never goes back before that. It costs nothing.
