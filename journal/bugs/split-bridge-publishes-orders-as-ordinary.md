# An order that one bridge published for another was not urgent
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAnOrderThatWaitedForAnotherBridgeIsStillUrgent` in `test/system/bridges`

**How it showed.** A bridge was split in two while an order waited. The half without the orders started first, and published it as an ordinary update, so no map showed it.

**Cause.** A bridge judged urgency by its own flags, even for what it emptied from another's urgent session.

**Fix.** What comes from an urgent session is urgent if that is a former one, or if the topic is not this bridge's.

**Cost.** If a topic stops being urgent as the `--topic`s change, what already waited on it is still urgent.
