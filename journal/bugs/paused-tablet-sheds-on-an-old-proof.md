# A paused tablet shed the last copy on a proof that had lain in its socket
- State: fixed
- Kind: loss
- Case: `paused-tablet-sheds-on-an-old-proof`
- Found by: an independent tester (a model)
- Test: `TestAProofThatLayInAPausedTabletsSocketDoesNotCount` in `internal/protocol/ledger/keep`

**How it showed.** A tablet was paused just before the post's proof reached it, and the post lost that file. When the tablet went on, it deleted the last copy, in 5 runs of 7.

**Cause.** [A proof is dated](last-copy-is-shed-after-the-posts-file-is-cut.md) by when it is read.

**Fix.** A waiting tablet looks ten times a second. If it finds a gap of 2 s, it asks in a new round, and nothing from an earlier round counts. The case then passed 4 times in 4.

**What was weighed.** Dating a proof by its challenge would cover every delay. But a slow post takes 10 s and more to read a segment, and no tablet could then shed.

**What is left.** A proof can also wait at a paused relay, or answer another tablet's later round during the pause. [That is open](late-proof-looks-fresh.md).

**Cost.** One more round after each stall.
