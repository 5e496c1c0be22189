# A post that is restored from an earlier release's backup uses numbers again
- State: open
- Kind: promise
- Case: `disks/backup-from-before-the-upgrade-uses-numbers-again`
- Found by: an independent tester (a model)
- Test: `test/open/disks/backup-from-before-the-upgrade-uses-numbers-again.py`

**How it shows.** A post whose folder was replaced by a backup made under the third release, with only tablets in reach that had been away since the upgrade, resumed by itself and gave out number 101 after 200 had been accepted. With a backup from this release it waits for promote. The third release has it too.

**Cause.** election/anchor.go `isRestored` takes a record with no anchor for sound (`own.Born == 0`).

**Left to try.** It looks just like a first start after the upgrade, so add it to the limits in promises.md and to the upgrade notes, or doubt that first start.

**Meanwhile.** Make a new backup after upgrading.
