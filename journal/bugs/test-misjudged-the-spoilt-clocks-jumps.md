# A test allowed for less than the spoilt clock can jump
- State: fixed
- Kind: promise
- Case: its test, under `TestRealNodesIgnoreTheWallClock`
- Found by: review
- Test: `TestReadNeedsNoNodeAndNoKey` in `cmd/tidecast`

**How it showed.** Once in about 200 runs with that clock, an update seemed to be from the future.

**Cause.** That clock takes its seconds from the monotonic clock and its nanoseconds from the real one. So a later reading can be earlier by two days and nearly a second. The test allowed two days.

**Fix.** It allows that second too. With a true clock its bounds are the same.

**Cost.** None.
