# An MQTT bridge that is rolled back leaves readings in a spool that once had a file

- State: fixed
- Kind: wrong
- Case: `rollback-strands-readings-beside-a-file`
- Found by: a tester (a model)
- Test: `TestOnlyFilesAreInSpoolsThatAnEarlierReleaseLeavesAlone`, `TestAFileThatWaitedThroughARollbackReplacesNoValue`

**How it showed.** A photo had long been published, and a reading then waited for the post. The seventh release left the whole spool alone. After the next upgrade "1 m" replaced "2 m" in the state.

**Cause.** [A file](../large-messages-in-the-outbox.md) raises its spool's format for good, and ordinary readings go on into that spool.

**Fix.** Files share no spool with readings or bookmarks, so only a file that is yet to be put waits for the next upgrade. The session's record has a field that an earlier release drops. If it is missing, the files that wait are outdated: they are put, and replace nothing in the state.

**What it cost.** Up to two more spools for each file, each open while it has a message that waits.
