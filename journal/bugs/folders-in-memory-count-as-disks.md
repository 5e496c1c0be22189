# Folders in memory count as three disks

- State: fixed
- Kind: loss
- Case: `reports/folders-in-memory-count-as-disks`
- Found by: a trial of everyday conditions
- Test: `TestAFolderInMemoryIsNotOneOfTheThreeDisks`, `TestAFolderInMemorySaysSoUnlessItIsAllowed`

A sync on tmpfs succeeds. So a site under `/tmp` on Debian 13 accepted updates that were on no disk, and said nothing.

A node on tmpfs or ramfs now gives no receipt, claims no copy in the roll and proves none. As the post it refuses. It reports this as trouble with its disk, so the
status, the log and the alert needed nothing new. Refusing to start was simpler, but a relay with a read-only root is still of use. An overlay whose upper layer is in memory was [recognised later](overlay-in-memory-loses-accepted-updates.md).
