# The state names an old file as an MQTT topic's latest message

- State: fixed
- Kind: wrong
- Case: `pointer-names-an-old-photo-as-the-latest`
- Found by: a tester (a model)
- Test: `TestALongUpdateAfterAFileGetsAPointerOfItsOwn`

**How it showed.** A camera sent a photo of 1.2 MB, and then two of 200 KB. The state still said that its latest message was the first one's file.

**Cause.** It came with [the line that replaces an old value](larger-message-leaves-an-old-value-in-the-state.md). The bridge writes one only at the first of a run of long messages, and counts a file as one of those (`isLarge` in `mqtt/large.go`).

**Fix.** A file ends such a run, so the next long update replaces its line.
