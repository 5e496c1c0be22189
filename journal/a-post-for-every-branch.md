# A post for every branch

## The problem

What was accepted must reach every reader that is connected to a holder. [One trial](bugs/fenced-side-with-no-panel-keeps-its-branch.md) left ten nodes with 30 accepted updates on their shelves, and none in their stream.
They had heard of the winning term in a meeting of a few seconds. Its post and its panel were then gone for good.

## Options

| option | verdict |
| --- | --- |
| Holders keep their branch until they hear the winner alive. | The winner can be lost just after that. Readers that began on its side get nothing. |
| Tablets deliver the branch with no numbers. | No cursor can name such an update, so it is repeated or missed at each reconnection. |
| Any spare that hears no post for long forces a term. | Every long split would make a branch, though only one side had anything to say. |
| A spare forces a term only for an accepted branch on its side. | Chosen. That needs an earlier forced step, so a site that has had none sees no change. |

The spare canvasses for 10 s as usual. If that fails, and a holder of packets that a mark covers answers the canvass, it bids. We first went by claims, but those outlast their holders, and a spare became a second post for a branch that was elsewhere. Its poll then makes do with what is in reach, as a promotion's does.
It is a stand-in, so the role goes back when the sides meet. The price is a notice for readers beside the other post, if that has accepted anything meanwhile.

A short meeting can leave the loser with any part of the winner's news, and the test has five of them. Two needed more than the bid.

- The loser has the winner's live stream but not its backlog. A term over that hole would leave readers waiting at it, so it opens before the hole. What follows comes back as recovered.
  The first test of this passed without the fix, since fetched parcels filled its hole.
- It has heard that the branch was repaid, but lacks the new copies. So a repayment counts only at a spare whose history is whole.

## Fewer than three disks

We first held that such a side must wait. A second reader saw that it need not, since the branch's mark shows that three disks have held its updates.
A spare that has called for witnesses in vain now opens its term alone, no further on than its mark. It refuses every offer, renumbers only what a mark covers, and marks that on its own disk's word.
It confirms nothing, so no holder drops its copy and no publisher is answered. Once it has two witnesses it opens an ordinary term.

At first that term won at the heal like any other, so [one spare could strand the whole site's stream](bugs/lone-spare-strands-the-site.md).

| option | verdict |
| --- | --- |
| Rank a lone term below the post's. | Its ballot is out before it knows that it is alone, and its readers would go back to an older term. |
| The post outbids it, and nothing else changes. | Every tablet that the news passes has changed sides by then, and its readers get two notices. |
| Nodes hold out while the post outbids it. | Chosen. The highest term still wins. In the test of nine nodes the post pauses for 95 ms. |

The opening says that the term is lone, and such a term never accepts anything. A node whose mark is beyond its fork stays in its own history for 15 s, or [longer while it has no way to its post](bugs/lone-spare-gives-a-passing-tablet-two-branches.md).
The post that it deposed bids in the next stride, and opens a sure term on its own panel. No other candidate may do that, since a voter that has entered the lone term no longer tells what it held before.
A lone post that has restarted would open an ordinary term on the first two answers, so it too waits 15 s when a voter's history has gone on.

If the news does not reach that post and come back in 15 s, the lone history wins, as any stand-in's does. A node that restarts within the wait enters it at once. Both cost a notice, and lose nothing.

## What is left

A node that is already the post, and then loses its witnesses, renumbers nothing until it has two again. Nor does one that restarts as the post.
A side with no post's key still waits too. Its readers hold the winner's numbers, so the branch needs new ones, and a number that a tablet could give out could be given out by a stolen one too.
A second reader upholds this, but only for a side that has both histories.
A side also waits if its spare lacks the stream before the fork, or was started with `--no-takeover`. [Those that need not](bugs/branch-waits-for-three-disks.md) are an open bug.
