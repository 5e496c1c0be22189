# A deletion that waited behind a stalled sync took the last copy
- State: fixed
- Kind: loss
- Case: `slow-card-sheds-on-an-old-proof`
- Found by: an independent tester (a model)
- Test: `TestADeletionThatHasWaitedBehindASlowWriteIsNotMade` in `internal/protocol/store`

**How it showed.** A tablet's card stalled for 25 s in one sync, just as the post gave its proof. The post then lost its file. The tablet deleted its own 20 s after the proof, and 16,384 updates were gone.

**Cause.** [The proof's age](last-copy-is-shed-after-the-posts-file-is-cut.md) was checked when the deletion was queued, and not when the disk took it.

**Fix.** A deletion that has waited over a second for the disk lapses. The tablet holds the segment again, and asks for a new proof.

**What was weighed.** Shedding only while the disk is idle, or a fixed second, would never let a card shed that is always busy with slow syncs. So the wait doubles with each lapse in a row.

**What no fix can cover.** A disk can also stall inside the job that deletes. A node cannot call that back.

**Cost.** A slow card asks for a few more proofs, and is over its quota for that long.
