# Signs of life

## The problem

Three pauses had one cause. A node waited out a fixed time for another, whatever it could have known of that one.

| case | the wait | now | before | after |
| --- | --- | --- | --- | --- |
| A bidder dies. | Every ballot had 10 s. | A candidate's calls are its pulse, so it is missed in 3 s. | 25 s | About 18 s |
| The same, within 12 hops of the post | 15 s more, since the panel remembered it | It waits for seats as any other new post does, so nobody need remember it. | About 18 s | 3 s on real nodes, and no forced term |
| A post loses three of its panel. | 15 s wherever a spare existed | It asks the spares. One that answers in its term has not taken over. | 15 s | 1.5 s |
| A post returns after a minute of full load. | 10 s of probation once it had caught up | The probation runs while it catches up. | 40.5 s | 31 s |

The last row is one simulated run of eight nodes. All that is left of it is the backlog, which shrank by about 750 packets a second.

## What was not done

- **A shorter wait for a silent rival.** It cannot be told from one beyond a split, so each split of a few seconds could make a branch. A post still waits 15 s if it loses a spare with its panel.
- **No bidders at all.** That deletes a rule, but [a spare 100 hops away](the-panel.md#how-long-a-takeover-takes) then needs 7.7 to 8.2 s for every takeover, not 6.3 s.

## A wrong guess

The kept trial `bidder-dies` was thought to show a dead bidder's 39 s. As it runs today no bidder dies in it. The post is cut off while it is on its own panel of five, and another member has been wiped. So the spare has three votes, and waits for the post.
