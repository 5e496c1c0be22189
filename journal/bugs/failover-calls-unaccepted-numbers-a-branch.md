# After a failover, numbers that nobody had delivered were called a branch
- State: fixed
- Kind: wrong
- Case: `numbers/failover-calls-unaccepted-numbers-a-branch`
- Found by: an independent tester (a model)
- Test: `TestANumberThatNoMarkCoveredGetsNoNotice`, `TestTheMarkedPartOfABranchWithAnUnmarkedTailGetsANotice` and `TestATailThatALaterTermMarkedGetsANotice` in `internal/protocol/ledger`

**How it showed.** The post was cut off after update 10, and numbered 20 more that it could not accept. The spare took over, and the publisher's retry became 11 to 30.
Once the old post was back, every node answered `after=20` with `branch`, for good. Nothing was missed.

**Cause.** [Every node heeds a repayment's last number](bare-number-misses-a-branch-that-never-comes-again.md). That comes from all the stranded packets, also those beyond any mark, which no reader can have had.

**Fix.** A post that resigns with an unmarked tail signs the last number that its marks covered. The fact is a repayment of nothing, whose branch is its own term.
Above that number, neither a repayment nor a recovered update sends a reader back. The exception is a number that a later term took over, since that term may have marked it.
A revoked key's word is not heard, and without the word the notice stays. The word never overrides what a node has delivered itself, or a mark that is still owed.

**Not taken.** Repaying only up to the furthest known mark. A holder's mark may be behind, and a longer one that comes after the repayment is dropped. A real branch would then get no notice.

**The audit.** The story `revoked-out-of-reach` failed from the same change on, and there the notice was right. Its check resumed from the bare number 1, which a void term had delivered too.
It now lets a reader be sent back from that number alone, and still requires the update under the number that its publisher was given.

**Cost.** One more fact, kept for good, for each term that resigns with an unmarked tail. [A post that is killed](killed-posts-tail-is-called-a-branch.md) signs none.
