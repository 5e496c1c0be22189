# A power cut took the digests, and one bad packet then cost a branch its batch
- State: fixed
- Kind: loss
- Case: `disks/power-cut-and-one-bad-packet-lose-a-branchs-batch`, N94
- Found by: an independent tester (a model)
- Test: `TestDigestsAreAsDurableAsTheirPackets` in `internal/protocol/ledger/digests`

**How it showed.** The losing side of a split lost power. Its one surviving tablet had a bad packet, and 4 to 26 whole updates never came back.

**Cause.** The digests' file was synced only when its segment was full.

**Fix.** The job that writes packets first writes and syncs their digests. To make them again at a start would not do, since the damage may come first. To write them afterwards would leave a moment in which a crash keeps the packets without them.

**Cost.** A second sync in each job that has a batch of several packets. A lone update needs no digests, and is no slower.
