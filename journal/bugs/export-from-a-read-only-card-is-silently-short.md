# An export from a node on a read-only card was short, and did not say so
- State: fixed
- Kind: wrong
- Case: `operator/export-from-a-read-only-card-is-silently-short`
- Found by: an independent tester (a model)
- Test: `TestAStickKeepsThatItsNodeCouldNotSaveAllThatItHad` in `internal/host/stick`

The node delivered 300 updates from memory. Its export had the 100 on its card, and exited 0.

**Cause.** What is lacking is judged by the saved mark, which such a node cannot save.

**Fix.** If the disk is read-only and the folder's lock is held, the export fails. The stick remembers that, until it has more or the post is exported to it. The Go test covers the
stick's part; only the case mounts a disk.

**Limit.** A disk that fails every write but is not marked read-only is missed. A full disk is not, since the state is saved in place.
