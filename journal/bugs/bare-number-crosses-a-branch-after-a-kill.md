# A tablet that was killed forgot the numbers that it had delivered from a branch
- State: fixed
- Kind: wrong
- Case: `core/bare-number-crosses-a-branch-after-a-kill`
- Found by: an independent tester (a model)
- Test: `TestABareNumberGetsANoticeFromATabletThatWasKilledAsItDeliveredTheBranch` in `internal/protocol/ledger`

**How it showed.** A reader had updates 11 to 30 of a branch, and its tablet was killed. After the heal it asked the same tablet for `after=30`, got no notice, and never saw 20 orders.

**Cause.** A tablet delivers up to 2 s before it saves. [The range of reused numbers](bare-number-skips-an-order-after-a-split.md) went only as far as what had survived.

**Fix.** After a crash a node saves which term it woke in, until it has delivered all of a newer mark of that term. If that term has a branch, the node takes the branch's extent from the mesh. The post's repayment now
has its last number. Until that comes, the holders' word of the debt has it. [A guess in its place](tablet-that-was-off-calls-unused-numbers-a-branch.md) was a bug of its own.

**A second fault.** With no post the test still failed. The neighbour's word of the debt came before the new term's opening, so the node took those packets for its own history and dropped it. It now keeps such word.

| not taken | why |
| --- | --- |
| Save a ceiling ahead of what is delivered | After a power cut and a plain restart of the post, the ceiling would look like a branch. |
| Sync before each delivery | A sync for every batch on every tablet, and none works on a read-only card. |
| Have every node heed the repayment | A stranded tail often comes back under the same numbers. Every reader that polls by number would then be sent back until the next update. |

**Cost.** Eight bytes in a repayment. A tablet that crashed before a split and stayed off also sends back the winning side's readers of a bare number in that range.
A tablet whose disk is wiped or read-only still cannot know what it delivered.

**Since then.** [Every node heeds a branch's range](bare-number-misses-a-branch-that-never-comes-again.md), so none needs to save how it stopped.
