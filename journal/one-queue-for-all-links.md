# One queue for all links

## The problem

Four open bugs concerned slow radios and slow channels. Traces showed one cause: each link guessed alone at a queue that belongs to its node, or to everybody.
The links that filled a queue were the last to notice, since each took the wait for its own. Half of the tablets would have feeders while the post knew of none.

## What each change gains

Simulated, flat out, with four to eight seeds. Figures are the slowest tablet's share of the cut, as a mean or for its worst 20 s, and its delay. Each row adds to those above it.

| change | site | before | after |
| --- | --- | --- | --- |
| Give up feeders if acks do not spread, and have no patience for loops on a full channel | Five radios of 43 a second | mean 0.42 | 0.95 |
| | Nine | 0.32 | 0.90 |
| A wait on all of a node's links is one queue | Five radios of 172, queue of 1,000 | worst 0.86, 6.4 s | 0.99, 1.9 s |
| [A crowd's budget](quiet-crowds.md) in place of spacing by the longest wait | Nine on 86, a queue for each | worst 0.85 | 0.94 |
| Keep 0.6 s waiting, and not 1.1 | The same | 0.93, 2.7 s | 0.99, 1.8 s |
| Tell a loss three times sooner | Nine on 86, queue of 20 | 0.94, 1.9 s | 0.95, 1.6 s |
| Feeders up to 75 a second where neighbours agree | Nine on 430, 10% loss | 0.83, 6.5 s | 1.07, 1.6 s |
| The trickle's short backlog without feeders too | Five radios of 43 | 5.6 s | 3.2 s |
| The pulse tells the post of a crowd | 59 tablets on 863, four hops away | 0.76, 10.5 s (one run) | 1.01, 2.0 s |
| A tablet that catches up counts the others' copies, and plans for 15% more | Nine on 86, 3,100 behind | 30 s late | every promise, in 12 runs of 12 |

A backlog of 0.35 s left a lossy channel a sixth idle, so 0.7 was chosen for its margin.

## Own radios or one channel?

[An earlier rule](bugs/wifi-with-a-queue-per-station-is-late.md) compared the waits of the two ways, and failed on Wi-Fi, where each station has its own queue. But even there an ack must wait for the frame that is on the air.
Three quarters of the acks fell within 1 to 2 ms of each other on radios of their own, and within 11 to 38 ms on such a channel. The post alone judges, and keeps the finding only while it pays.

My first version fired at the start, when almost nothing flowed and a frame therefore seemed to take a second. Its bar to stay was then so low that it never went back, and tablets were 16 s late.
Both now have a floor: mixtures must carry a block within the promised delay.

A chain of feeders lost on paper. It needs no such finding, but on four links it leaves some relay with two tablets to feed, which halves the rate.

## What failed

Counting the ceiling, and not the pace, as what the others take made a catch-up late in seven runs of eight: each lower ceiling lowered the estimate.

## What is left

Four nodes with radios of 30 a second are up to 5.2 s behind, since a block takes two of those. Nine with radios of 43 get 0.82 to 0.89 in their worst 20 s, where one block is 0.07.
Two of the four bugs are only narrowed: [lossy channels](bugs/lossy-channel-misses-its-rate.md) and [long backlogs](bugs/catching-up-crowds-a-slow-channel.md).
