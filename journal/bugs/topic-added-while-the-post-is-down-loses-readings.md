# A topic that was added while the post was down lost its readings
- State: fixed
- Kind: loss
- Case: `brokers/topic-added-while-the-post-is-down-loses-readings`
- Found by: a tester (a model)
- Test: `TestATopicThatIsAddedWhileThePostIsDownLosesNoReading`, `TestABridgeThatNoPostAnswersTakesNoSessionFromAnotherFolder`

**How it showed.** The bridge was restarted with one more topic, and ran, but none of 20 readings on that was ever published.

**Cause.** It did not call the broker until a post had named the site and given it a lease.

**Fix.** It takes the site from its folder, and after a second goes on with no lease, unless the broker's claim is another folder's. Until a node has answered it confirms nothing that the mesh lacks. A bridge that has never run, or whose broker keeps no claim, must still wait, and says that the broker keeps nothing meanwhile.
