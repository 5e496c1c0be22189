# `cot-in` dropped events past 128 MiB with gigabytes free
- State: fixed
- Kind: loss
- Case: `leads/cot-in-drops-events-with-room-on-its-disk`
- Found by: an independent tester (a model)
- Test: `TestABacklogLargerThanMemoryWaitsOnDiskAndAnEmergencyPassesIt` in `test/system/bridges`

**How it showed.** 176 of 2,400 drawings, and all 100 markers after them, were thrown away.

**Cause.** Every waiting body was in memory too.

**Fix.** Past 32 MiB a saved body is left to the disk, while that has room to spare for the node. When memory is full all the same, TCP senders wait, and only datagrams are lost and counted.

**Cost.** In a bridge that is full, an emergency waits behind its own connection's other events.
