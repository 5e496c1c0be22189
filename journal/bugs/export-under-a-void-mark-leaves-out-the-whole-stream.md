# An export under a void mark was empty
- State: fixed
- Kind: loss
- Case: `operator/export-under-a-void-mark-leaves-out-the-whole-stream`
- Found by: an independent tester (a model)
- Test: `TestANodeWhoseOnlyMarkIsVoidIsExportedWhole` in `internal/host/stick`

A current tablet had once followed a revoked spare. Its export had none of its 1,000 updates, and exited 0.

**Cause.** Its only mark was the void term's. Such a mark counts only once the packets are there, and the stick took no packet until it had a mark.

**Fix.** A copy needs no mark: the post's signatures are enough. The marks are offered again after the packets. What is lacking is counted from the node's mark as well as the stick's.
It costs nothing.
