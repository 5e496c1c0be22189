# A post that was restored from an earlier release's backup used numbers again
- State: fixed
- Kind: promise
- Case: `disks/backup-from-before-the-upgrade-uses-numbers-again`
- Found by: an independent tester (a model)
- Test: `TestAPostWithNoAnchorKnowsACopyByItsFilesTimes` in `internal/protocol/ledger`

**How it showed.** A post's folder was replaced by a backup made under the third release. With only tablets in reach that had been away since the upgrade, it resumed by itself and gave out number 101 after 200 had been accepted.

**Cause.** Such a folder has no anchor, and was taken for one that had just been upgraded.

**Fix.** Doubting every first start would stop any site that is upgraded with a tablet away. But the two do differ. A post writes to its state files long after they were made. A copy writes them as it makes them, or gives
them the original's earlier times. So a folder with no anchor is a backup if neither file was written 0.1 s or more after its birth. It needs birth times, as the anchor does.

**What it broke.** `test/formats` unpacks folders of earlier releases, which are thus copies, and starts them with tablets away. It now gives their state files the times of a folder in use.

**Cost.** A post that is moved to another disk as it is upgraded waits once for every tablet, or for `promote`, as the changelog already said.
