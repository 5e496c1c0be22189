# An ATAK that froze for under 25 s was sent stale positions
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAClientThatWasFrozenIsSentNothingThatWentStaleMeanwhile` in `internal/api/bridge/cotout`

**How it showed.** After a freeze of 20 s it was sent all 20 positions that had come and gone stale meanwhile.

**Cause.** Events were judged when they were queued, and not when they were sent.

**Fix.** Each queued position has a deadline. One that has passed it is left out, and the client is put right about that unit.

**Cost.** None.
