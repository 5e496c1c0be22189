# A stranded branch reaches no reader on a side where no spare can renumber it

- State: open
- Kind: hang
- Case: its test
- Found by: a second reader
- Test: `TestABranchComesBackBesideAPostThatHasLostItsWitnesses` in `internal/protocol/ledger`, which skips while this shows

**How it shows.** A branch's holder is left with the post itself but under three disks, or with a spare that lacks the stream before the fork, or with no spare.
Readers there that have not had its updates get none until a working post is in reach. Nothing is deleted. The test shows only the first case.

It misses `eventual`, for as long as the split lasts, but loses nothing and answers nothing wrongly. The test checks that the holder and the post count the branch in their status, and that a third disk brings it back.
Any node there that has heard the branch's mark warns that its packets "wait for a post with two other nodes in reach", whether it holds them or not (`TestATabletThatHoldsNoneOfABranchSaysThatItWaitsForAPost`).

**What is fixed.** A spare with under three disks [opens a term that only renumbers](../a-post-for-every-branch.md).

**Not built.** A post could reopen at its mark in the same way, but it has no canvass to show that a holder is still in reach.
And such a term accepts nothing until every member has answered. So a post that lost its witnesses for a while would stay stopped, on a site with one dead tablet, where it now goes on with any two.
A side with no spare, and none of the winner's updates, could go on giving the branch under its old numbers.

**The promises do not demand the wait.** `prefix` asks that three disks have held an update, and the branch's mark shows that they have. So no case has a proof, apart from a side with no post's key that has both histories. By reading, each needs a change of its own:

| case | what a cure needs |
| --- | --- |
| The post, with under three disks | A lone term, since a mark on its own word would break the argument for a sure takeover. To leave that term without every member, it must keep its old panel and rivals across a forced term, and across a restart. Any spare that has heard of the term can meanwhile no longer take over by itself. |
| A spare that lacks the stream before the fork | A lone term over that hole, and a rescue that knows that shared history cannot hold the branch's updates. |
| No spare, and none of the winner's updates | Nodes that go back to the losing term and agree on which. A reader that has had its notice holds a cursor of the newer term, on purpose, and would need another. |

The first two would add forced terms, and so branches, to end a wait that loses nothing. The bug would stay open without the third.
