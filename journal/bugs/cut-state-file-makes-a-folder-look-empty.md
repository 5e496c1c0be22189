# A folder that had lost its mark looked empty
- State: fixed
- Kind: wrong
- Case: `operator/cut-state-file-makes-a-folder-look-empty`
- Found by: an independent tester (a model)
- Test: `TestAFolderThatHasLostItsMarkIsNotTakenForEmpty` in `internal/host/stick`

With `ledger.state` empty and 200 whole packets, `read` printed nothing and exited 0, and `export` said that there was nothing to export.

**Cause.** A node takes a damaged state file for one that was never set, since the mesh has what it said. The commands have no mesh.

**Fix.** Both name the file and exit 1. `export` carries the packets all the same, and they can be read once any node's mark is on that stick. `read` does not print them, since
nothing there says that they were accepted. See [the missing end](read-is-silent-about-a-missing-end.md).
