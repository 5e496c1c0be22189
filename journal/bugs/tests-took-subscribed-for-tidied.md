# Tests of a new folder's MQTT bridge failed on a busy machine, with marked repeats
- State: fixed
- Kind: promise
- Case: its test, and `TestANewFolderWithOtherTopicsTakesASessionOverByItsName`, each seen once
- Found by: repeating each test that runs in real time
- Test: `TestANewFolderWithOtherTopicsLeavesNoSessionBehindUnasked` in `test/system/bridges`

**Cause.** Such a bridge must end the old folder's subscriptions. Until it has read the backlog, a new reading comes by both, and so twice, marked. It says that it has subscribed after a second at most, and the tests took that for the end. With no such wait, the test failed in the same way.

**The fix.** Three tests wait until the bridge's folder says that those subscriptions have ended. They still allow no repeat.

**Cost.** They no longer need that to happen within a second.
