# A shared MQTT subscription loses readings at mosquitto's restart
- State: open
- Kind: loss
- Case: `shared-subscription-loses-readings-at-a-brokers-restart`
- Found by: a tester (a model)
- Test: `TestTheBridgeFindsOutABrokerThatForgetsSharedSubscriptions` in `test/system/bridges`, which pins it

**How it shows.** With `--topic '$share/g/gauges/#'`, none of 20 readings was published that the broker had confirmed between its restart and the bridge's return.

**Cause.** mosquitto saves a session and its queue, but not its shared subscriptions, so it queues nothing for them.

**Fixed: the silence.** A second session holds a shared subscription on trial. When that has gone, the bridge says that readings are lost, and to take `$share/` out.

**What a cure needs.** Nothing that the bridge sends outlives the restart. A plain subscription would, but takes the readings of the group's other members too. So the only cure is to refuse shared subscriptions, which stops every bridge that has one at its upgrade.
