# A start destroyed a segment that a repair of the disk had brought back
- State: fixed
- Kind: loss
- Case: `disks/stand-in-replaces-a-repaired-segment`
- Found by: an independent tester (a model)
- Test: `TestABranchComesBackFromASegmentThatARepairHasBroughtBack` in `internal/protocol/ledger`, `TestAStandInNeverReplacesARepairedSegment` in `internal/base/vfs`

The last holder of 500 accepted updates could not open its segment, and ran with another file in its place. `e2fsck` brought the segment back whole. The next start
renamed the other file over it.

**Cause.** Whatever a repair brings back was taken to be out of date. That is true of a state file, but a segment may be the last copy.

**Fix.** The segment is kept as `repaired-N-NAME`. The shelf then takes it as a branch of its last packet's term, so it is published again if need be, and goes only when
its updates are in the accepted history.

**Limit.** The file is kept but not used while it cannot be read, while that term has another branch on the shelf, or if it was itself a branch's segment. Each start looks again.
Nothing in the status tells of such a file.
