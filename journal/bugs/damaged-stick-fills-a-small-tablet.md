# An import from a stick with holes filled a small tablet's disk
- State: fixed
- Kind: promise
- Case: its test
- Found by: review
- Test: `TestASmallTabletKeepsToItsRoomThroughAnImportWithHoles` in `internal/protocol/ledger`

**How it showed.** A stick had nine segments, with one damaged packet in each of eight. Imports into tablets with disks of 45 and 64 MB ended in `no space left on device`, with the oldest segments kept and the newest not.
So did a stick that lacked one segment, on 45 MB. A whole stick went in well, which is why the first try to repeat it failed.

**Cause.** There were three.

- The import shed only at a segment's first block. If that was damaged, the segment did not count yet, and nothing was shed until the next.
- A block counted as being on the stick only if all of it was. The good part of a damaged block then looked like a last copy, which kept its whole segment.
- The segments at the first hole were kept, as they are at a running node that is about to fill it.

**Fix.** It sheds whenever a block opens a segment. It counts the stick's packets one by one. It keeps the segments where it has got to, and not those at the hole.
`TestAnImportShedsNoPacketThatTheStickLacks` shows that a real last copy still stays.

**Cost.** None.
