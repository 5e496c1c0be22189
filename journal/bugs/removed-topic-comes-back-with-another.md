# Adding one removed topic again publishes what was kept on another
- State: open
- Kind: wrong
- Case: `connectors/removed-topic-comes-back-with-another`
- Found by: an independent tester (a model)
- Test: `test/open/connectors/removed-topic-comes-back-with-another.py`

**How it showed.** `rain/#` and `cams/#` were removed, and `rain/#` alone was added again. All 300 camera frames that had come meanwhile were published.

**Cause.** Both are kept in one former session, for any bridge that takes them on. MQTT confirms in order, so no reading can be taken from behind one that is left.

**Why it is open.** Dropping the frames would lose them if `cams/#` has only moved to a bridge that starts later. Each removed filter needs a session of its own, which was not tried.

**Cost.** None, since nothing changed.
