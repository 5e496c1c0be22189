# A rerun at the losing post brings back old readings
- State: fixed
- Kind: wrong
- Case: history/rerun-at-the-losing-post-brings-back-old-readings
- Found by: an independent tester (a model)
- Test: `TestARerunAtAPostThatOnceHeldTheBranchKeepsItsOrder`

Stranded readings 11 to 20 were published as new, after 21 to 30, and the state ended at 20.

**Cause.** A node noted that a publisher had gone past a gap only if its index named no block for the update before. On the losing side the index still named the branch's blocks.

**Fix.** The node looks in the log, unless it has just read that update. That costs one search for each publisher after a start.
