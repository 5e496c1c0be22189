# Read errors at a start made a node erase or set aside its log
- State: fixed
- Kind: loss
- Case: `core/read-error-at-start-deletes-a-branch`, `core/read-error-at-start-deletes-stranded-files`, `core/read-error-at-start-throws-out-the-posts-log`, `core/read-error-on-a-stick-makes-export-erase-it`
- Found by: an independent tester (a model)
- Test: `TestABranchOutlastsADiskThatGivesNothingFromTheStart` in `internal/protocol/ledger`

**How it showed.** With no byte damaged, a holder deleted its branch, an export erased its stick, and a post moved its whole log to a branch that nothing served.

**Cause.** A start took an entry that it could not read for one never written. It then judged which history the log was of by the last packet that it could read.

**Fix.** Such entries are lost, and count towards the log's length. If the node was in the newest term before it stopped, they stay, and each is checked against that term when it is read. Otherwise the node waits 15 s for its disk, and then moves them to a branch, where each goes by its own term.

**A fix that was not enough.** At first they always stayed. That passed all four cases. But if the facts were unreadable too, the node joined a newer term, and wrote over the branch once its disk came back.

**Cost.** A node that starts on a dead disk delivers 15 s later.
