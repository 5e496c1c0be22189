# An SOS jumped to the boat when its device lost its fix
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAnSOSNeverMovesToAnotherDevice` in `internal/api/livemap`

**How it showed.** A crew's tracker (no takv or endpoint) raises an SOS, then reports 0, 0. The map moves the SOS 12 km to the boat, with no doubt.

**Cause.** The tablet's position stood in for that of any device which had none.

**Fix.** A device keeps its last place. The tablet's stands in only for a call with no place, or for ATAK's own SOS when the crew's only position names no device.

**Cost.** A tracker that gives no position has its SOS stay where it was raised, even if it is aboard.
