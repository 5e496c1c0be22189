# An export from a card whose writes fail is short, and exits 0
- State: fixed
- Kind: wrong
- Case: `disks/export-from-a-failing-card-is-silently-short`
- Found by: an independent tester (a model)
- Test: `TestAnExportFailsIfItsNodeHasDeliveredWhatItCannotSave` in `internal/node`

**How it shows.** A running tablet whose writes give EIO delivered 300 updates and showed `disk_trouble`; 5 s later its export had 100, and `export` and `read` exited 0. The third release has it too.

**Cause.** stick/source.go `runsReadOnly` knows only EROFS, so the fix for export-from-a-read-only-card-is-silently-short misses other failing writes.

**Fix.** The export asks the node, and no longer guesses from the disk. Each second a node shows how far it has delivered, as the range of a lock on its folder (`host/notice`). That needs no working
disk, no address and no rights beyond reading the folder. `export` and `read` wait up to 10 s for the disk to have that much, and otherwise fail. `runsReadOnly` is gone.

**Rejected.** A trial write by `export`: it can work where the node's fail, and says nothing of a disk that hangs. Asking over HTTP: the folder does not name the node's address.

**A first try that failed.** Read once, the notice could be of the term that the node had just left, and a sound export failed. It is now read again until the terms agree.

**Cost.** One system call in each second in which a node delivers. Only Linux has these locks. Elsewhere, or beside a node of an older release, the export goes by the disk alone.
