# A shared MQTT subscription lost readings at mosquitto's restart

- State: fixed
- Kind: loss
- Case: `shared-subscription-loses-readings-at-a-brokers-restart`
- Found by: a tester (a model)
- Test: `TestASharedSubscriptionIsRefusedWithItsCure`, `TestASharedFilterOfAnEarlierRunGivesWayToAPlainOneWithNoGap`

**How it showed.** With `--topic '$share/g/gauges/#'`, none of 20 readings was published that the broker had confirmed between its restart and the bridge's return.

**Cause.** mosquitto saves a session and its queue, but not its shared subscriptions, so it queues nothing for them. Nothing that the bridge sends outlives the restart. A first change only found the loss out, with a second session, and said so.

**Fix.** The bridge refuses such a topic, and names the plain one to give. It does not drop the prefix by itself, since two bridges of one group would then publish every reading twice.
The change from a shared filter to a plain one used to take two starts, with a gap between. Now the plain one is in force before the shared one ends, and each copy that came by the shared one is marked `may_repeat`.

**What it cost.** A bridge that has such a topic stops at its upgrade until its flags are changed. The broker keeps its readings meanwhile, and they come marked. At a broker with no subscription identifiers the change still takes two starts.
