# A post with a full disk was blamed for its rate
- State: fixed
- Kind: wrong
- Case: `lab/full-disk-is-blamed-on-the-mesh`
- Found by: an independent tester (a model)
- Test: `TestSimPassesRunsInWhichTheNodesDidRight` in `cmd/tidecast`

**How it showed.** Disks of 2 MB filled with updates of 100 bytes, the post rightly stopped, and `rate` and `delay` were broken.

**Cause.** The checker guessed a disk's use from the updates' bytes, but a nearly empty packet takes a whole slot.

**Fix.** Both drivers measure each disk's files from outside, and record it as unwritable when under a fiftieth is free. The guess is deleted, and with it the excuse for any post that stopped after 75%.
