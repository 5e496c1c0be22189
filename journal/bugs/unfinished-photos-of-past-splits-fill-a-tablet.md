# The unfinished photos of past splits filled a tablet
- State: fixed
- Kind: hang
- Case: `room/unfinished-photos-of-past-splits-fill-a-tablet`
- Found by: an independent tester (a model)
- Test: `TestPiecesOfUnfinishedUpdatesGoToThePostWhenTheLogNeedsTheirRoom` in `internal/protocol/ledger`

**How it showed.** Three splits healed while photos were being sent. With every branch back, each had left 5 to 7 MB on every holder. A 48 MB disk was full for good, and no witness.

**Cause.** A holder keeps the pieces of an update that it has not found in the stream, since the end may be on a disk that is away. Nothing ever let them go.

**Fix.** Once a branch is settled and swept, what is left of it is treated [as dismissed packets are](dismissed-updates-can-be-deleted-before-a-republish.md). If it takes more than its share of the room, the post
fetches it and proves its copy, and the holder deletes its own. Nothing has to be assumed about where the branch ended.

**Cost.** The post keeps those pieces for good. After a handover it may have their only copy.
