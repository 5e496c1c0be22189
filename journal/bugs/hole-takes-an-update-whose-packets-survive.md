# A lost packet took a report that had no piece in its block
- State: fixed
- Kind: loss
- Case: `branches/hole-takes-an-update-whose-packets-survive`
- Found by: an independent tester (a model)
- Test: `TestAnUpdateNeedsNoPacketThatHasNothingOfItsPublishers` in `internal/base/packet`

**How it showed.** Packet 478, in block 7, was lost on every disk. A report that lay wholly in blocks 6 and 17 was answered with `hole`.

**Cause.** A piece said only that it continued an earlier one. So the reader could not tell whether a missing packet had held another.

**Fix.** In [version 8](../packets-that-stand-alone.md) a piece says how far back the last one is, and so does each section of a compressed stream. What older releases stored does not say, and nothing can add that to it.

**Cost.** One or two bytes for a piece that has been overtaken.
