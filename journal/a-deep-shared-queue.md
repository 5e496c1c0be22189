# A deep queue on a shared channel

## The problem

Six nodes share a channel that could bring each tablet 102 updates a second, behind a queue of 500 frames. Flat out, the slowest got 83 on average, and about one run in ten got under 70 or fell 5 s behind.
The test of that site had passed by chance, and failed after a change that had nothing to do with it.

Printing every link's allowance once a second showed three things.

1. **The queue swung between nothing and half a second.** All 22 directions rose by 5 frames a second in the same round, which is a quarter of the channel, and then all fell together.
2. **A link could be held at a fifth of what it needed.** An [allowance](a-shared-channel.md) is capped by the link's own rate, which had been measured among others' frames.
3. **Some links never noticed.** A deep queue drops nothing, and the warning between a node's links had run out before a new link was made.

## What each change gains

Figures are the slowest tablet's updates a second, as a mean over seeds. The last column counts runs behind the queue of 500 that got under 70, or fell 5 s behind.

| change | 6 nodes, queue of 500 | 6 nodes, queue of 50 | 9 nodes, queue of 200 | bad runs |
| --- | --- | --- | --- | --- |
| None | 83 | 88 | 95 | 4 of 48 |
| Rise by 2.5 | 85 | 86 | 88 | 2 of 12 |
| A long wait is 100 ms, not 30 | 83 | 93 | 99 | 3 of 12 |
| No rise while the allowance is unused | 79 | 88 | 94 | 1 of 12 |
| Rise by 2.5; a wait of 60 ms costs 5% | 89 | 93 | 95 | 2 of 24 |
| The same, and deep waits renew the warning | 89 | 93 | 99 | 1 of 24 |
| **The same, and the cap is at least 1.5 times what is sent** | 90 | 93 | 103 | 2 of 48 |
| The same, with no cap but twice what is sent | 92 | 89 | 103 | 2 of 48 |

Drops behind the queue of 50 fell from 5.3% to 4.3%.

I also let deep waits count as a sign when ten or more of the frames in the queue are the link's own. That is how the post's links had missed it. It gave 1 bad run of 48, which
is within chance. But 3 private links of 30 then took a longer path for a shared channel, against none, so it was dropped.

Single runs of nine real nodes on a busy machine showed no change: 111 and 110 updates a second behind a queue of 100, and 105 and 103 behind one of 1,000.

## What is left

The mean is better by 5 to 8%, and the tail only perhaps. In the bad runs that I read, lagging tablets swapped links, which cannot help on one channel, and each new link starts by flooding it.
