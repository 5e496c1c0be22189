# A message at QoS 0 passes the backlog of a topic that has been made urgent
- State: fixed
- Kind: wrong
- Case: `qos0-swaps-a-moved-topic`
- Found by: an independent tester (a model)
- Test: `TestATopicThatMovesKeepsItsOrderWhateverComesBetween` in `test/system/bridges`

**How it shows.** "Open" is sent at QoS 1, and waits behind a backlog. Its topic is made urgent, and "shut" is sent at QoS 0. The stream has shut, open.

**Cause.** Messages at QoS 0 have an outbox and a spool of their own, since no broker repeats them. They go there before the bridge asks [whether their topic must wait](topic-made-urgent-swaps-orders.md).

**Fix.** There is [one barrier](../one-session-and-one-barrier.md), and it stands before either outbox.

**Cost.** The change waits for the backlog to be read.
