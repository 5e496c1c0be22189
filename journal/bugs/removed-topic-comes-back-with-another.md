# Adding one removed topic again publishes what was kept on another
- State: fixed
- Kind: wrong
- Case: `connectors/removed-topic-comes-back-with-another`
- Found by: an independent tester (a model)
- Test: `TestARemovedTopicIsDrainedAndThenNotKept` in `test/system/bridges`

**How it showed.** `rain/#` and `cams/#` were removed, and `rain/#` alone was added again. All 300 camera frames that had come meanwhile were published.

**Cause.** Both are kept in one former session, for any bridge that takes them on. MQTT confirms in order, so no reading can be taken from behind one that is left.

**Fix.** A removed topic is [no longer kept](../one-session-and-one-barrier.md).

**Cost.** To move a topic to another bridge with no gap, that one must start first.
