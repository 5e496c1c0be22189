# The final export passed while a branch was still coming back
- State: fixed
- Kind: loss
- Case: `operator/final-export-during-a-rescue-passes-every-check`
- Found by: an independent tester (a model)
- Test: `TestThePostsDiskSaysWhatABranchStillOwesAfterItsHoldersLeave` in `internal/protocol/ledger`

A branch of 3,000 updates was coming back over a slow link. Every check of the runbook passed with about 500 on the stick, and its next step wipes the site.

**Cause.** The post knew of the branch only in memory, and the runbook did not name the status's `Stranded` line.

**Fix.** The post saves which stranded packets it has heard of and not yet published. `export` and `read` fail while there are any, and the stick remembers that until the post is exported
again. A flag for "a rescue is running" would not have done: a claim ends when its holder leaves, and the record would then have passed for whole.

For a branch that is on the stick, `read` looks for each of its updates in the stream. It used to say for good that they were "not shown", even when all had come back.

**Cost.** A save of the state when that list changes. If the holders never return, the post's exports exit 1 for good, which is true. At first only the post knew; [now every node does](promotion-makes-a-short-export-pass.md).
