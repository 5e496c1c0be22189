# An export from a card whose writes fail is short, and exits 0
- State: open
- Kind: wrong
- Case: `disks/export-from-a-failing-card-is-silently-short`
- Found by: an independent tester (a model)
- Test: `test/open/disks/export-from-a-failing-card-is-silently-short.py`

**How it shows.** A running tablet whose writes give EIO delivered 300 updates and showed `disk_trouble`; 5 s later its export had 100, and `export` and `read` exited 0. The third release has it too.

**Cause.** stick/source.go `runsReadOnly` knows only EROFS, so the fix for export-from-a-read-only-card-is-silently-short misses other failing writes.

**Left to try.** If the folder is in use, try a synced write there, or ask the node. Otherwise state the limit.

**Meanwhile.** Export a node that has no `disk_trouble`.
