# A bridge stayed away from its broker while its post was cut off
- State: fixed
- Kind: promise
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestABridgeComesBackToItsBrokerWhileItsPostIsCutOff` in `test/system/bridges`

**How it showed.** The broker restarted while the post accepted nothing. None of 100 readings at QoS 0 that were sent 15 s later was published.

**Cause.** The bridge waited for its post to accept, so as not to take the session back from a successor.

**Fix.** After seven seconds it begins a new turn, as at a start. That reads the broker's notes, which name any successor.

**Cost.** Those seven seconds remain. At a broker that keeps no notes it still waits for the post.
