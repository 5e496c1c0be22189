# A reading at QoS 0 passed an earlier one between two turns
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestATopicKeepsItsOrderThroughAnOutageOfThePostAndTheBroker` in `test/system/bridges`

**How it showed.** The post was down for 8 s, and the broker restarted meanwhile. A boat's second report came before its first, and the map kept the older place.

**Cause.** When a turn ended, the readings at QoS 0 stopped waiting for its outbox. The next turn took that up half a second later.

**Fix.** They wait for the closed outbox until the next turn has one, or the bridge stands by.

**Cost.** None.
