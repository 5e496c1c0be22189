# `subscribe` repeated lines on a FAT card after a reboot
- State: fixed
- Kind: wrong
- Case: `clients/subscribe-repeats-on-a-stick`
- Found by: an independent tester (a model)
- Test: `TestAnOutputIsKnownByItsBytesAndNotItsInode` in `cmd/tidecast`

**How it showed.** 30,122 lines for 30,000 updates.

**Cause.** The mark held the inode number, which FAT changes at each mount.

**Fix.** The mark is a length and a sum. That is safe now that [nothing is removed on its word alone](subscribe-cuts-what-others-wrote.md). The inode in an older cursor file is ignored.
