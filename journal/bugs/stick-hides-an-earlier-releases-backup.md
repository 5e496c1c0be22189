# An import hid that a post's folder was an earlier release's backup
- State: fixed
- Kind: wrong
- Case: `operator/stick-hides-an-earlier-releases-backup`
- Found by: an independent tester (a model)
- Test: `TestAnImportDoesNotHideThatAPostsFolderIsABackup` in `internal/host/stick`

**How it showed.** A post was restored from a backup that the third release had made, and a stick of the same age was imported. Beside two stale tablets it gave out number 21, after 120 had been accepted.

**Cause.** Such a folder shows itself only by the times of its state files, and only a post that was about to poll looked at them. `import` opens the folder as a tablet, and writes to both.

**Fix.** Whatever opens a folder to write looks first, in any role, and saves what it finds. The wrapper that hid the disk's size from an import also hid the files' times, and no longer does.

**Cost.** None.
