# An export into memory said that the stick could be removed
- State: fixed
- Kind: loss
- Case: `leads/export-to-memory-says-remove-the-stick`
- Found by: an independent tester (a model)
- Test: `TestAFolderInMemoryIsNoStick` in `internal/host/stick`

Many systems mount sticks under `/run/media`, which is in memory. With no stick mounted, the export went there and looked safe.

**Cause.** The folder was compared only with the node's disk and the system's.

**Fix.** `export` says that a folder on tmpfs or ramfs is no backup, as it does for those. It still exits 0, since a copy in memory is a fair way to seed a node. It costs nothing.
