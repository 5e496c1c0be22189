# An order above an expired one was never acknowledged after ATAK reconnected
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAReceiptFromAnEarlierConnectionIsAskedForAgain` in `internal/api/bridge/cotout`

**How it showed.** ATAK held two orders, the second expired, and ATAK reconnected. The crew read both, and the post listed the first as not acknowledged.

**Cause.** ATAK sends one receipt, for its last line. The bridge knew which lines were above that only within one connection.

**Fix.** When it cannot place a receipt, and an earlier order is unread, it sends one more line. That line's receipt covers all above it.
To remember each device's lines instead would be a guess: a line may be lost with its connection, or with ATAK's data.

**Cost.** The crew gets that line, and must read it.
