# An MQTT bridge refuses to replace its only topic in two plain starts if that is a shared one
- State: fixed
- Kind: promise
- Case: `edge7/sole-shared-topic-cannot-be-replaced`
- Found by: an independent tester (a model)
- Test: `test/open/edge7/sole-shared-topic-cannot-be-replaced.py`
- Now tested by: `TestASharedFilterOfAnEarlierRunGivesWayToAPlainOneWithNoGap`

**How it shows.** A shared topic is removed in one start, and the new one is added in the next. If it was the bridge's only one, the second start exits with a refusal. 89f110f subscribes. Nothing is lost or repeated.

**Cause.** The first start [only reads the old session](replacing-every-topic-leaves-readings-behind.md), which stays subscribed. So the second has both steps to make at once, which could repeat readings.

**Tried, and undone.** The second start ended the old subscription, and then added the new one ([the patch](../lost/shared-topic-replaced-in-two-steps.patch)). It could not tell a topic that was removed from that of a bridge which was only stopped, and so [lost readings](visited-bridge-loses-readings-in-a-shared-change.md).
To leave such a session out of the refusal would have both subscriptions in force for a moment, and repeat that moment's readings.

**The way to go on.** Make the two starts with the `--session` that the refusal names. It used to name whichever session came first, and now names the one that has the shared subscription.
`TestASharedTopicThatWasTheOnlyOneIsReplacedAsTheRefusalSays` in `test/system/bridges` follows that advice, and gets each reading once.

**Fixed.** [The new bridge](../mqtt-one-bridge.md) keeps its session, and ends a shared subscription in the start that removes it.
