# A bridge that woke from a pause stamped old readings as new
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestWhatLayInAPausedBridgesSocketIsNotStampedAsNew` in `test/system/bridges`

**How it showed.** A standby took over from a paused bridge. When that woke, the map went from report 60 back to report 26.

**Cause.** What had lain in its socket was stamped with the time of reading.

**Fix.** A connection's clock stops 2 s into a pause, which is before any lease lapses. It goes on once the broker has answered a ping, and so has sent all that came before.

**Cost.** None.
