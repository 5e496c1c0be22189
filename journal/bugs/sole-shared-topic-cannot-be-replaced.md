# An MQTT bridge refused to replace its only topic if that was a shared one
- State: fixed
- Kind: promise
- Case: `edge7/sole-shared-topic-cannot-be-replaced`
- Found by: an independent tester (a model)
- Test: `TestASharedTopicThatWasTheOnlyOneIsReplacedInTwoStarts` in `test/system/bridges`

**How it showed.** The manual says to remove a shared topic in one start, and add the new one in the next. If it was the bridge's only one, the second start exited each time, and advised the two starts that had just been made.

**Cause.** The first start [only reads the old session](replacing-every-topic-leaves-readings-behind.md), which stays subscribed. So the second had both steps to make at once, which could repeat readings.

**Fix.** The second start makes them one after the other: it publishes what waits and ends the old subscription, and then adds the new one. A bridge no longer says `subscribed` while a topic that it was given has yet to be added.

**The way that lost.** To leave such a session out of the refusal would have both subscriptions in force for a moment, and repeat that moment's readings.

**Cost.** Readings that come between the two steps reach no subscription, as between two starts. The second start must keep some other topic, as the manual says, since no bridge could find a session with none after a kill.
