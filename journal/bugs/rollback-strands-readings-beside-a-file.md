# An MQTT bridge that is rolled back leaves readings in a spool that once had a file

- State: open
- Kind: wrong
- Case: `rollback-strands-readings-beside-a-file`
- Found by: a tester (a model)
- Test: `test/open/remains/rollback-strands-readings-beside-a-file.py`

**How it shows.** A photo had long been published, and a reading then waited for the post. The seventh release left the whole spool alone. After the next upgrade "1 m" replaced "2 m" in the state.

**Cause.** [A file](../large-messages-in-the-outbox.md) raises its spool's format for good, and ordinary readings go on into that spool.

**What a cure needs.** A file would have a spool of its own, and a spool that another release has passed over would be marked.
