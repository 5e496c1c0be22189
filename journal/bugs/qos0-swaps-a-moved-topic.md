# A message at QoS 0 passes the backlog of a topic that has been made urgent
- State: open
- Kind: wrong
- Case: `qos0-swaps-a-moved-topic`
- Found by: an independent tester (a model)
- Test: `test/open/connectors/qos0-swaps-a-moved-topic.py`

**How it shows.** "Open" is sent at QoS 1, and waits behind a backlog. Its topic is made urgent, and "shut" is sent at QoS 0. The stream has shut, open.

**Cause.** Messages at QoS 0 have an outbox and a spool of their own, since no broker repeats them. They go there before the bridge asks [whether their topic must wait](topic-made-urgent-swaps-orders.md).

**Why it is open.** The tester's hint is to hold them in the same siding. But a siding opens once the old messages are read, and not once they are published, and only one outbox keeps a topic's order from then on.
So the two outboxes would have to wait for each other. That was not built. It takes one topic that is sent at both levels, between which MQTT itself promises no order.
