# After a post was restored from an old disk, updates were marked as recovered with no branch
- State: fixed
- Kind: wrong
- Case: seed 43015045
- Found by: the campaign
- Test: `TestATabletForgetsUnfinishedPiecesOfATermBeforeItAnswersAPoll` in `internal/protocol/ledger`, and the kept trial

**How it showed.** A post with two tablets had accepted 4,672 updates when it lost power. It came back with an old disk. Numbers 4,865 to 4,992 were delivered as recovered, with no branch. Nothing was lost, and no notice was given.
It also fails at 84a17ed.

**Cause.** Both tablets answered the poll with 4,864 packets, which was true. Their schedulers still held pieces of the next two blocks, from before the power cut. Six seconds after the answers, as the post's refill neared its end,
both finished those blocks and stored them. The post opened its term at 4,864 a tenth of a second later. So 128 packets that nobody had accepted were stranded, and rescued.

**Fix.** A node forgets its unfinished and unverified pieces when it hears of a new ballot, which is before it answers. It did so already on entering the new term. From then on its log grows only by what its neighbours send.

| the trial, with other seeds | broken before | after |
| --- | --- | --- |
| As it is, seeds 1 to 100 | 82 | 0 |
| With an empty disk, seeds 1 to 30 | 2 | 0 |
| With five tablets, seeds 1 to 30 | 3 | 0 |

**What is left.** A neighbour can still send pieces in the moment before it hears of the ballot itself. If those made a batch whole that no answer names, it would come back as recovered too. No run has shown that.
Such updates are ones that their publisher had no answer for.

**Not chosen.** A tablet could drop what it gained after its answer. But it cannot tell that from a branch that an old post is still adding to, of which it may have the last copy. The post could ask again before it opens, which only moves the race.

**Cost.** Pieces that are on their way when a ballot comes are sent again.
