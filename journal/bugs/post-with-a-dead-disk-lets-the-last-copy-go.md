# A post with a dead disk claimed segments, and the last copy was shed
- State: fixed
- Kind: loss
- Case: `storage/post-with-a-dead-disk-lets-the-last-copy-go`
- Found by: an independent tester (a model)
- Test: `TestWhatCannotBeReadIsNotHeldAndComesBack` in `internal/protocol/store`

**How it showed.** A minute after the post had reported its dead disk, a tablet shed the last copy of 16,384 updates on its word.

**Cause.** The store took only "no such file" for a loss. Any other failure to open a file left its packets counted as held, for ever.

**Fix.** A packet is held, absent or lost. Every error but a shortage of open files or memory makes it lost. One job, `examine`, serves the scrub, the retries and proofs, so they cannot disagree. A tablet also needs proof before it sheds.

**Why no test had seen it.** The simulated disk could not fail to open a file, and the campaign never failed a read. It now draws both. With the retries taken out, 1 of seeds 0 to 699 failed. Luck in timing moves such seeds, so the trial `post-fails-to-read-its-only-copy` stages it.
