# A limit on messages that the broker does not announce broke every connection
- State: fixed
- Kind: loss
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestABrokerIsSentNoPacketOverItsLimit` in `test/system/bridges`

**How it showed.** With `message_size_limit 4096`, mosquitto hung up at every connection after a burst of 300 readings. None of 80 at QoS 0 was published. No release had this.

**Cause.** A page of [the handover](../handing-offers-over.md) could be 9 KB. The bridge went by the limit in the broker's greeting, and this setting is not in it.

**Fix.** Pages have 32 entries. Before each connection is used, the bridge sends a message of a page's size over a connection of its own, and writes pages only if that comes back.

**Wrong turns.** [The first fix](bookmark-over-packet-limit-breaks-every-connection.md) trusted the greeting.

**Cost.** 3 KB each way for each connection.
