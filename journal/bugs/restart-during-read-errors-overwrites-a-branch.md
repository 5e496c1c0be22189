# A restart during read errors overwrites the last copy of a branch
- State: open
- Kind: loss
- Case: `disks/restart-during-read-errors-overwrites-a-branch`
- Found by: an independent tester (a model)
- Test: `test/open/disks/restart-during-read-errors-overwrites-a-branch.py`

**How it shows.** The last holder of 500 accepted updates had EIO on its segment as the sides met, and was restarted once while that lasted; it wrote the winner's packets over the undamaged file, 0 of 500 came back, and nothing warned. Without the restart all came back. The third release loses them too.

**Cause.** ledger/terms.go `align`, case `unread && newest.ID() == l.termAtStart`. It takes "the facts had this term" for "the log was in this term", but the facts are saved before the salvage ends. `Log.Read` and `setForeignApart` then treat the branch as damage, and refills overwrite it.

**Left to try.** Save the term that the log was last aligned to, once the salvage has ended, and compare with that. Or shelve a whole, foreign packet.

**Meanwhile.** Do not restart a tablet that shows `disk_trouble` then.
