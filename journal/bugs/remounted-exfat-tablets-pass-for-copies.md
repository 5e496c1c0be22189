# Tablets on exFAT cards took themselves for restored copies after each restart
- State: fixed
- Kind: hang
- Case: `order6/remounted-exfat-tablets-pass-for-copies`
- Found by: an independent tester (a model)
- Test: `TestAFileOnExFATKeepsItsBirthWhenTheCardIsMountedAgain` in `internal/base/vfs`

**How it showed.** A site was shut down cleanly, and started with one tablet missing. The post waited for `promote` beside its whole panel. It came of giving every node an anchor.

**Cause.** Where a disk keeps no time of birth, the anchor goes by its inode's generation. exfat-fuse answers that call with whatever is in its memory, which differs at each mount.

**Fix.** No FUSE disk is asked. Its anchor goes by the time of its last change, as on any disk that says neither.
