# A post with a backup copied over it deleted its newer segments
- State: fixed
- Kind: loss
- Case: `operator/restored-post-deletes-its-newer-segments`
- Found by: an independent tester (a model)
- Test: `TestAPostWithABackupCopiedOverItKeepsItsNewerSegments` in `internal/protocol/ledger`

The copy cut the first segment short, and left the later ones whole. The post resumed beside two tablets that had been off, and deleted the last copy of 31,767 accepted updates.
No release had this bug: it came with the rule that a post drops what follows damage beyond its saved mark.

**Cause.** That rule trusts the record to be as new as the log. A start looked only for a log that was shorter than its record.

**Fix.** A log that goes over 8,192 packets beyond its record is doubted, and a post in doubt drops nothing. Within that margin the packets are in the newest two segments, which no
tablet sheds. [The anchor](../knowing-a-restored-folder.md) catches the rest on real disks. Never dropping anything was the other option, but each torn write would then come back as a
branch with no promotion.

**Cost.** A post that dies over 8,192 packets after its last save waits for every tablet. It saves about twelve times a second.
