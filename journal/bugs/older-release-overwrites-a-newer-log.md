# An older release opened a newer log, and wrote over it
- State: fixed
- Kind: loss
- Case: `operator/older-release-overwrites-a-newer-log`, `storage/older-release-opens-a-newer-log`
- Found by: an independent tester (a model)
- Test: `TestAnOlderFormatIsRaisedBeforeAnyPacketIsWritten` in `internal/protocol/store`

**How it showed.** The second release was put back by mistake. It took compressed packets for damage, and its post asked for `promote`. After that and
a new upgrade, none of 3,000 accepted updates was left.

**Cause.** `store.Format` described only the slots, and had stayed at 1 while the packets in them gained new versions.

**Fix.** The format is 2, and stands for everything in the folder. Opening a log, a branch or a stick raises it. If that save fails, no packet is written
until it works. A folder that is only read keeps its format.

**What went wrong on the way.** The first version raised the format before the ledger had looked at its other files, so a folder that was then refused had
changed. The state files are now read first.

**Cost.** There is no way back to an earlier release with the same `log/`.
