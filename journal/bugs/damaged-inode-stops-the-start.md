# A file that could not be opened stopped every start
- State: fixed
- Kind: crash
- Case: `storage/damaged-inode-stops-the-start`, `storage/unreadable-state-file-stops-the-start`
- Found by: an independent tester (a model)
- Test: `TestANodeStartsWithoutAFileThatItCannotOpen` in `internal/protocol/ledger`

**How it showed.** With one bit flipped in the inode of a segment or of `ledger.state`, a tablet exited at every start.

**Cause.** Opening passed on any error from any one file.

**Fix.** Such a segment is lost, and is tried again. Such a state file counts as damaged, and is moved aside before the next save, since it may hold a revocation. Wrong permissions still stop a start, since the operator can put those right.

**What that left.** ext4 will not open, rename or remove a name with a damaged inode. The node started, but could never write that file again, so a post would have refused updates for good. The folder now uses a stand-in, the name with `+` after it. After a repair of the disk the stand-in replaces the old file. Only the real cases cover a damaged inode, since it takes a real file system.
