# An old post that is wiped during a rescue leaves a false warning for good
- State: fixed
- Kind: wrong
- Case: `wiped-old-post-leaves-a-warning-for-good`
- Found by: an independent tester (a model)
- Test: `TestAClaimThatNobodyHasAMarkForEndsOnceEveryTabletHasAnswered` in `internal/protocol/ledger`

**How it shows.** After a split, the old post has 300 accepted updates and a tail of 200 that it never accepted. Its disk is emptied while the branch comes back. All 300 return.
The new post still warns that it lacks up to 200 accepted packets, and `export` exits 1. In a random run that lasted through three more terms.

**Cause.** By reading: the post keeps whatever a holder claims during a rescue, marked or not, and nothing ends the claim once its only holder has lost it.

**Why it stayed open.** It was found after the last change to the ledger, and no fix was tried. The tester suggests ending an unmarked claim once every member has answered and none has it.
Ending it sooner could hide a true loss, since the only mark may be on a tablet that is away.

The same check saw a post with a failing disk advise `promote --forget-keys`, in 11 runs of 36. That misleads, since the disk is the cause. Nobody has tried whether following it then repeats an update.

**Fix.** As the tester suggested. Marks of a branch flood, so once every tablet has answered from within the post's term, a claim that no mark covers was never accepted, and ends.
The advice to forget keys is no longer given while the post's own disk is failing.
