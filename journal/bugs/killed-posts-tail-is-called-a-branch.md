# The numbers that a killed post never marked are called a branch
- State: fixed
- Kind: wrong
- Case: none
- Found by: an independent tester (a model)
- Test: `TestAKilledPostsUnmarkedTailGetsNoNotice` in `internal/protocol/ledger`

**How it shows.** The post is killed under load, a spare takes over, and the old post returns. A bare `after=N` in the old post's last numbers gets `branch`, for good, though no reader had them.
That was about 90 numbers on links of 300 packets/s. The reader gets some updates again and misses none. Whole cursors are not affected.

**Cause.** A repayment counts every number in the stranded packets. Only [a post that resigns](failover-calls-unaccepted-numbers-a-branch.md) says where its marks ended.

**Why it stayed open.** A post sends a mark before it has saved it, so after a kill its disk cannot show that there was no later one. To trust the saved mark would lose notices that are needed.
Saving each mark before it is sent would settle it, at one more sync in the delay of every update. That was not tried. A post that is stopped, or revoked later, leaves the same needless notice.

**Fix.** A sure opening on [the panel](../the-panel.md) proves that the term before it marked nothing more, so its tail gets no notice. After a forced opening nothing can prove that, and the notice is still given.
