# `publish --follow` repeated a log whose room was set aside
- State: fixed
- Kind: wrong
- Case: `api/follow-repeats-a-preallocated-log`
- Found by: an independent tester (a model)
- Test: `TestALoggerMayWriteIntoRoomThatItHasSetAside` in `internal/host/logtail`

**How it showed.** 8 lines became 36 updates.

**Cause.** The zeros at the end counted as text, so each write made it another file.

**Fix.** The text ends at its last byte that is not zero. The room is checked at each look, since a write through a memory map need not change the file's time.
