# A test blamed a second MQTT bridge for the first one's connection
- State: fixed
- Kind: promise
- Case: its test, on a busy machine, seen once
- Found by: repeating each test that runs in real time
- Test: `TestASecondBridgeLeavesTheSessionAloneUntilItsPostAccepts` in `test/system/bridges`

**Cause.** The test counts connections in the broker's log, before and after. The second bridge connected only 12 s after the second count. So the first count must have missed a line that was still in the pipe.

**The fix.** Each count first makes a connection of its own, and waits until the log has that.
