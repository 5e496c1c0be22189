# A recovered branch kept its room on the disk for good
- State: fixed
- Kind: hang
- Case: `core/recovered-branch-never-frees-its-room`
- Found by: an independent tester (a model)
- Test: `TestASegmentThatIsWithdrawnPieceByPieceGivesBackItsRoom` and `TestPacketsThatAreWithdrawnBeforeOthersGiveBackTheirRoom` in `internal/protocol/store`

**How it showed.** A split healed while photos were being sent. Every accepted one came back, but `stranded-*` kept 29 to 38 MB, nine tenths of it zeros. A tablet with a 48 MB disk stayed full, and was no witness.

**Cause.** The pieces of photos that were never finished stay, so the branch's log was never empty. The rest was withdrawn from the front, a step at a time. That only wrote zeros, since a file went only if one erasure covered all of it.

**Fix.** An erasure now takes in the rest of a segment that it leaves empty, so the file goes. Where packets remain behind it, the zeros are given back to the file system as a hole. The case now ends with 5 to 10 MB, which is those pieces. They [added up with each split](unfinished-photos-of-past-splits-fill-a-tablet.md).

**Cost.** None. On a file system with no holes, such as exFAT, a segment that still has such a piece keeps its room up to there, which is at most 19 MB.
