# Reads that fail now and then erase part of a branch
- State: open
- Kind: loss
- Case: `disks/flaky-reads-erase-part-of-a-branch`
- Found by: an independent tester (a model)
- Test: `test/open/disks/flaky-reads-erase-part-of-a-branch.py`

**How it shows.** After 65 s of EIO on the whole segment, a last burst of failed reads (two for each thread) cost 3, and in another run 7, of 500 undamaged accepted updates, with `stranded_branches` 0. The same burst after 5 s of errors cost none. The third release loses all 500. The script depends on timing: it showed twice for the tester, and not in two later runs on a busy machine, with no fix aimed at it.

**Cause.** rescue/salvage.go `copyTail`. `m.failures` counts all tries of the salvage, also those in which the whole file failed. Past `readTries`, a packet that fails once while `IsBadSpot` can read another is skipped, and `Release` erases it.

**Left to try.** Count failures for each spot, and only while the rest of the file can be read.

**Meanwhile.** Export each side of a split before they meet.
