# Frozen streams kept every photo out
- State: fixed
- Kind: hang
- Case: `programs/frozen-streams-shut-out-photos-for-good`
- Found by: a tester (a model)
- Test: `TestAStreamMayBeSilentOnlyWhileItHoldsNoSharedMemory`

**How it showed.** A program froze with 60 streams, each part way through a photo. No large update could be published for as long as it lived.

**Cause.** A stream may be silent for any time, and that held even while half an update used the streams' shared memory.

**Fix.** A stream that has over 64 KiB of an update in hand must send a byte every 30 s.

**What it cost.** A camera that pauses for 30 s in the middle of a photo must send it again.
