# A stranded update reaches nobody while the site has no post
- State: fixed
- Kind: loss
- Case: `leads/stranded-order-reaches-nobody-without-a-post`, K10
- Found by: an independent tester (a model)
- Test: `TestABranchReachesEveryoneThoughTheWinningPostIsDead` and `TestABranchWaitsForAPostAndThenComesBack` in `internal/protocol/ledger`

**How it shows.** The west accepts an order. A spare is promoted in the east, accepts an update under the same number, and dies. After the heal the old post is fenced, and nobody delivers the order until a node is promoted. Nothing is deleted, and it then comes back.

**An argument that no system can deliver it.** Say that both sides have given out number 11, and that tablet X in the east has delivered the spare's. Take two runs that are the same until just before the heal.

- In the first, the spare dies.
- In the second, it is cut off with two tablets, and goes on accepting.

X and all in its reach see the same in both. Suppose that X delivers the order in the first run. Numbers have no gaps, so it does so as 12. It then does the same in the second run. But there the spare has never heard
of the order, `rate` obliges it to accept, and its next number is 12 too. Two tablets on the winning side now have different updates under one number, through a partition alone. That breaks `prefix`. So one of `eventual` and `prefix` must
give way, and a fault may cost time but never a right answer.

**A fix that I meant to build.** In the tester's case every member but the spare is in reach. I took that to rule out the second run, since the spare would have no witnesses, and planned a takeover once all had
answered. It does not. A tablet from `site add` works at once, with no word to the rest of the site, so the spare's two witnesses can be tablets that nobody else has heard of. The last test stages both runs that way.

| other options | fault |
| --- | --- |
| Tablets deliver the branch beside the stream, with no number | No cursor could name such an update, so a reader would get it again, or miss it, at each reconnection. |
| Holders stay on their branch until they hear a live post | The west would go on delivering the order, but the east would still not get it. |

The second test pins what does hold: the old post says that it is fenced and has a branch, and one promotion brings everything back.

**Why it stayed open.** A second reader found a gap in that argument. Both runs have a promotion, and `prefix` lets a branch use a number again, under a new term and with notice. So the fenced post could open a term that
takes no new update, only numbers the stranded ones, and gives way to any word from the winner. In the first run X gets the order as 12. In the second it does too, and is told of a branch when the spare is heard again, which then
recovers the order. No fenced post accepts, and no promotion is undone. It would cost readers on the winning side a notice.

**The attempt: a stand-in.** That was built. A fenced post that holds a branch, and has heard no post for 25 s, bids for a term with the winner's count and a nonce just above the winner's. So any restart of the winner outranks it.
It opens that term once every member but the winner has answered, refuses every offer, and goes on saying `fenced`. A winner that hears such a ballot bids again.

The tester's case then passed, in 30 s, and so did 100 seeds of the campaign. The kept trials were not run, since these runs of the ledger had already ruled it out:

| run | with the stand-in | without |
| --- | --- | --- |
| The case, with one tablet switched off | The order reaches nobody. | The same |
| The case. Then one tablet goes off, and the winner starts again. | The winner's log is older than the mesh's, so it waits for `promote`. Nothing is accepted. | It resumes. |
| The winner is only cut off for two minutes, and one tablet is off when it comes back | It waits for `promote` too. | It goes on. |
| One tablet crosses the split, and the winner works throughout | The ballot ends the winner's term at the heal. Its count rises, which [reorders places](restart-outranks-a-later-promotion.md). | Nothing |

So it mends only a site with every tablet on, and stops a working post after a plain partition. It was not kept. To go without the silent tablets would mend the first row. But they may be the winner's witnesses, and then
a partition alone turns what the rightful post has accepted into a branch.

**Fix.** With [the panel](../the-panel.md), the two runs need not be told apart. The fenced post is a spare, and takes over on the word of the dead winner's panel. A winner that is only cut off has then lost that panel, and must force a term to go on.
If two of the winner's panel are out of reach as well, it [forces a term](../a-post-for-every-branch.md).
