# The checker excused a branch after any long split or old disk
- State: fixed
- Kind: wrong
- Case: N133, N136, part of N134, part of N135
- Found by: review
- Test: `TestNeitherALongSplitNorAnOldDiskExcusesABranch` and `TestATermThatNobodyAskedForIsABreachEvenWithNoBranch` in `internal/lab/check`

**How it showed.** The campaign passed runs in which a plain split gave one number to two updates.

**Cause.** Any 12 s with two nodes away, and any old disk, counted as a cause for a branch. Each promotion also counted beside the term that it forced.

**Fix.** Only a promotion or a theft is a cause. In the simulator each branch also needs a forced term of its own, and one that follows neither is a breach by itself, whether it was led or only saved.
The campaign seldom stages a post that leaves its panel without its rivals. As a planted bug, that was caught by 1 of 59 seeds in one build and none of 200 in another, so `TestNoSplitHasAPostOnEachSide` guards it instead.

**What is left.** A fork is still dated by when its number was first told, since a forced term can be the one to mark an older term's tail. Only a promotion or a theft can now come in that time.

**Cost.** The checker no longer demands a takeover from most of the site, or from a spare that had been away. It lets a post wait that has just lost a spare and two nodes.
