# Reads that fail now and then erase part of a branch
- State: fixed
- Kind: loss
- Case: `disks/flaky-reads-erase-part-of-a-branch`
- Found by: an independent tester (a model)
- Test: `TestNoPatternOfFailedReadsErasesABranch` in `internal/protocol/ledger`

**How it shows.** After 65 s of EIO on the whole segment, a last burst of failed reads (two for each thread) cost 3, and in another run 7, of 500 undamaged accepted updates, with `stranded_branches` 0. The same burst after 5 s of errors cost none. The third release loses all 500. The script depends on timing: it showed twice for the tester, and not in two later runs on a busy machine, with no fix aimed at it.

**Cause.** rescue/salvage.go `copyTail`. `m.failures` counts all tries of the salvage, also those in which the whole file failed. Past `readTries`, a packet that fails once while `IsBadSpot` can read another is skipped, and `Release` erases it.

**Fix.** A salvage no longer gives up on any packet. After a minute of failures it renames the file to `unread-*`, and the node stores its new history. That file is tried
for ever, its packets go to the shelf as they are read, and it is removed once nothing in it is in doubt. `IsBadSpot` is gone.

**Rejected.** Counting failures for each spot. A card that fails two reads in three still looks like a bad spot, and a real one may read again on a cooler day.

**Found on the way.** A sweep that failed to read the node's own history never looked again, so the branch stayed on the shelf. It now does.

**Cost.** A sector that never reads again keeps a file of up to 19 MB outside the quota. In return, a file that never reads again no longer keeps its node from storing.
