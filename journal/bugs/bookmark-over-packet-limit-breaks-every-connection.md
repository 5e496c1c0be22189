# A packet over the broker's limit broke every connection
- State: fixed
- Kind: loss
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestABrokerIsSentNoPacketOverItsLimit` in `test/system/bridges`

**How it showed.** With `max_packet_size 2048` and 80 sensors at QoS 0, mosquitto hung up at every confirmation. 80 of 2,400 readings were published.

**Cause.** The bookmark listed those topics, and the bridge never looked at the limit that the broker gives when it connects.

**Fix.** The bookmark is gone. The handover and the packets that end subscriptions keep within the limit.

**Cost.** At a broker that takes no packets of 3 KiB, every update has an `ahead` field.
