# An MQTT bridge lost readings in a change of a shared topic, once another bridge had read its session
- State: fixed
- Kind: loss
- Case: `brg9/visited-bridge-loses-readings-in-a-shared-change`
- Found by: an independent tester (a model)
- Test: `TestASharedTopicIsNotReplacedInOneStartThoughAnotherBridgeHasReadItsSession` in `test/system/bridges`
- Now tested by: `TestASharedFilterOfAnEarlierRunGivesWayToAPlainOneWithNoGap`. No bridge reads another folder's session any more.

**How it showed.** A bridge was stopped while a second first started. Its change from `$share/all/g/+` to `$share/all/g/#` in one start was then made, not refused, and 5 or 6 of 289 readings on `g/1` were lost. No release had this.

**Cause.** The fix for [a sole shared topic](sole-shared-topic-cannot-be-replaced.md) ended the old subscription, and then made the new one, in any session whose record said `left`. It took that for "the operator has removed this topic", but any new bridge's visit sets it.

**Fix.** That fix is undone, and kept in [a patch](../lost/shared-topic-replaced-in-two-steps.patch). No start both ends a shared subscription and makes one that overlaps it.

**Weighed.** The tester proposed two steps only where the left session has no unchanged topic, or was left by this folder. But two bridges that are merged in one start leave the same records as one bridge whose topic was replaced, and would lose the readings between the steps.

**Cost.** The refusal for a sole shared topic is back.
