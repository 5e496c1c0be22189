# A read error made an export drop a stick's mark
- State: fixed
- Kind: wrong
- Case: `disks/read-error-makes-export-drop-a-sticks-mark`
- Found by: an independent tester (a model)
- Test: `TestAnExportLeavesAStickAloneWhileItsManifestCannotBeRead` in `internal/host/stick`

Reads of a stick's state files failed while a tablet that was behind was exported to it. The export exited 0, and `read` then gave 10, or none, of the stick's 500 updates.

**Cause.** The export took a manifest that it could not read for a damaged one, and began a new one with the tablet's older mark.

**Fix.** The export fails before it writes anything if the disk does not give the manifest. One that can be read and is damaged is still mended.

**Cost.** A stick whose manifest never reads again cannot be added to. It can still be read, and the message says to name a new folder.
