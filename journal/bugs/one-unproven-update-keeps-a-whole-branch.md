# One unfinished photo kept every later block of a branch
- State: fixed
- Kind: hang
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAnUnprovenUpdateKeepsNoBlockThatOnlyProvenOnesReachBackFrom` in `internal/protocol/ledger/rescue`

**How it showed.** Three cameras sent photos to the losing post of a split, which was restarted in the middle of one. All 34 accepted photos were recovered, yet every holder kept 33 MB of branch.

**Cause.** An update can pass over a block, so a block stayed if it reached back to any block that stayed. While photos overlap, every block reaches back to the one before. One unfinished photo thus kept all that followed.

**Fix.** A block stays only if it reaches back to a packet with an update that is still unproven, or that could not be read. The tester's holders then kept 384 packets.

**Not done.** The tester proposed to drop pieces that can never end. A holder cannot know that: their term may have gone on beyond its own copy, on another disk.

**Cost.** None.
