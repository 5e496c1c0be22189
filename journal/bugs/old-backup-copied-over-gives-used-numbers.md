# An earlier release's backup that was copied over the post's folder gave out used numbers
- State: fixed
- Kind: wrong
- Case: `records/old-backup-copied-over-gives-used-numbers`
- Found by: an independent tester (a model)
- Test: `TestAPostWithNoAnchorKnowsACopyByItsFilesTimes` in `internal/protocol/ledger`

**How it showed.** A backup from the third release was copied over the post's folder with `cp -a`, and this release was started beside two tablets that had been off. It gave out number 21 after 120 had been accepted.

**Cause.** [The test for a folder with no anchor](backup-from-before-the-upgrade-uses-numbers-again.md) knew only copies that make every file anew. Copying over keeps the births, and `rsync` leaves the facts alone.

**Fix.** Two more signs. A copy that keeps times leaves `ledger.state` changed later than it was written. One that does not keep them writes to `lock`, which a node never does.

**What it would have broken.** The package's service ran `chown -R` before each start, which also changes every file. Every upgraded post would have waited for every tablet. It now changes only files whose owner is wrong.

**What is left.** A copy of `ledger.state` over itself that keeps no times and leaves out `lock`, as `rsync -r --inplace` may, looks like the post's own write. That is as with a disk image.

**Cost.** A post whose files get another owner, mode or hard link between the earlier release's stop and this one's first start waits once for every tablet, or for `promote`.
