# After a three-way split whose losers meet first, a stale retry can come as the newest value, and the true one again, though all sides are in reach
- State: open
- Kind: wrong
- Case: `names6/value-comes-again-though-all-sides-are-in-reach`
- Found by: an independent tester (a model)
- Test: `TestARetryWaitsForItsFirstCopyLaterOnItsOwnBranch` in `internal/protocol/ledger`, which skips while this shows

**How it shows.** It takes several faults (a three-way split). The tester saw this: the retry is on a losing branch, and its first copy on another in reach, or on the same branch (`staged`). The winner's readers get the stale "open" as the newest, and then "closed" again (2 of 2 each). aa13873d and 89f110f give the stale value too, and end at it.

**Cause.** The post waited for other branches only if an update would be superseded, never if it would replace a value. It never looks ahead in the update's own branch.

**What is fixed.** Every stranded update with a subject waits until the other branches in reach have been read up to its time (`TestARetryOnOneBranchWaitsForItsFirstCopyOnAnother`). So sides that all meet at once give no stale value.
The cost is that a claimed branch which does not come holds up such updates for 10 s at a time, until its claim is dropped.

**What is left.** If the losers meet first, one branch has the retry, and then the record of its first copy, any distance on. Readers end at the true value.
The post would have to read the whole branch for such records before it publishes any of it. It holds only 4,096 fetched packets at a time, so that means fetching the branch twice. That is not built.
