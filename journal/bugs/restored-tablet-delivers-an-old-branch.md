# A segment from an old backup was delivered as the stream
- State: fixed
- Kind: wrong
- Case: `operator/restored-tablet-delivers-an-old-branch`
- Found by: an independent tester (a model)
- Test: `TestAFileThatABackupBringsBackFromABranchIsNotDelivered` in `internal/protocol/ledger`

**How it showed.** A backup from the losing side of a split was copied over a tablet's folder. Its reader got 128 stranded updates under other updates' numbers.

**Cause.** The term of the log's last packet was taken for that of all.

**Fix.** Each packet that comes from the disk is checked against the node's history, also by the scrub and in a proof. One of another history is lost, and is fetched again.

**Cost.** One more parsing of each packet that is read from the disk. The foreign packets are written over and not set aside: the backup still has them.
