# Tablets shed a segment that the post had lost without knowing
- State: fixed
- Kind: loss
- Case: `storage/tablets-shed-what-the-post-has-lost`, K3
- Found by: an independent tester (a model)
- Test: `TestTabletsShedNothingThatThePostHasLostUnawares` in `internal/protocol/ledger`

**How it showed.** A file was deleted at the running post. Both tablets shed their good copies on its word, and 16,384 updates were lost.

**Cause.** The answer to the roll came from memory, and the scrub can take hours to reach a file.

**Fix.** The member reads the segment first, and signs what it found. [Shedding on proof](../shedding-on-proof.md) has the options and the cost. The simulator now reads the other disks at each erase. With the proof taken out, that failed 2 of seeds 0 to 699, and it fails the trial `post-loses-a-file-unawares`.

**A fault of the fix.** Proofs take time, so on a fast stream a tablet was always a little over its room. It took that for being stuck, and stopped storing. Campaign seed 694 showed it as 5 s of delay. It is now stuck only if it has shed nothing for a while.
