# A restart during read errors overwrites the last copy of a branch
- State: fixed
- Kind: loss
- Case: `disks/restart-during-read-errors-overwrites-a-branch`
- Found by: an independent tester (a model)
- Test: `TestABranchOutlastsARestartDuringReadErrors` in `internal/protocol/ledger`

**How it shows.** The last holder of 500 accepted updates had EIO on its segment as the sides met, and was restarted once while that lasted; it wrote the winner's packets over the undamaged file, 0 of 500 came back, and nothing warned. Without the restart all came back. The third release loses them too.

**Cause.** ledger/terms.go `align`, case `unread && newest.ID() == l.termAtStart`. It takes "the facts had this term" for "the log was in this term", but the facts are saved before the salvage ends. `Log.Read` and `setForeignApart` then treat the branch as damage, and refills overwrite it.

**Fix.** `ledger.state` names the term whose history has every packet in the log's files. It is cleared as the node enters another term, and set once the
stranded tail has left and that is synced. At a start, what follows the last readable packet stays in the log only if that is the newest term. Otherwise it goes to the shelf,
where each packet goes by its own term.

**The same mistake elsewhere.** Unreadable packets before the fork of the last readable one's term were taken for that term's, though they may be of a later one that forked sooner. So were
packets that could not be read for want of open files. A packet with one flipped bit was dropped if its neighbours, which mend it, failed to read. A sweep let go of a block
whose last packet had just failed to read. All four now wait.

**A fault of the first fix.** A node now waited until it had looked at every place in a file that had failed, and it rested between looks that found only blanks. On a slow disk that took all 15 s
(campaign trial 5310268, which is kept). It no longer rests then.

**Cost.** A node whose log's end cannot be read at its first start under this release, or within 10 s of a new term, delivers 15 s later. Older releases ignore the field.
