# A deleted log folder was never made again
- State: fixed
- Kind: promise
- Case: `storage/deleted-log-folder-is-never-made-again`
- Found by: an independent tester (a model)
- Test: `TestADeletedFolderIsMadeAndLockedAgain` in `internal/base/vfs`

**How it showed.** Every write failed until a restart, so the post lost its second witness.

**Cause.** The folder was made and locked only once.

**Fix.** It is made and locked again when a file is next made in it, and the scrub writes the header again. If its parent is gone too, the disk has been taken away, and nothing is made.
