# A shared channel that is slow and lossy misses its rate in about one run in 300
- State: open
- Kind: promise
- Case: `links/lossy-channel-misses-its-rate`
- Found by: review
- Test: `TestAChannelThatLosesAFifthKeepsItsRate` in `internal/lab/sim` (skips while it shows)

**How it showed.** Nine simulated nodes share 1 Mbit/s, and lose a tenth of their frames. The worst 20 s got 0.63 to 0.83 of the cut. Before [the trickle](slow-wifi-jams-the-site.md) it was 0.38 to 0.50, and 12 to 15 s late.

**Causes.**
- A tablet named each lost packet to another neighbour, while its feeder was already sending it again. So 6% of data was wasted, and waste lowers the allowance of the link that brings it, which was mostly the feeder's.
- A round has only six frames, so the radio's own loss often looked like a full queue's, and the allowance fell.
- Behind a short queue, frames without data were spaced too little: there were nearly five for each with data.

**Fix so far.** A tablet with a feeder names no packets. An allowance falls only for loss that is three standard deviations past the radio's, and not one. Frames without data are four of the longest waits apart, and not two.
The post keeps 1.1 s of the stream waiting, and not 1.3.

On the site above, the mean share went from 0.86 to 0.94 with the first change, and to 0.96 with the second. The shorter backlog took the worst p99 from 5.4 s to 4.3 s. The spacing took the last site below from 0.93 to 1.0.

| nodes, Mbit/s, queue, loss | runs of 24 that kept every promise | now, on new seeds |
| --- | --- | --- |
| 9, 1, 1,000, 10% | 3 | 20 |
| 6, 1, 100, 20% | 0 | 21 |
| 9, 5, 50, 10% | 14 | 22 |
| 6, 5, 500, none | 23 | 21 |
| 9, 1, 20, 5% | 0 | 24 |

Nine real nodes with 10% loss got 9 updates a second of 9.7, at most 4.3 s behind, in three runs.

**Wrong guesses.** I blamed the allowance alone, and then requests. Ignoring waste, or a floor under the allowance, raised the rate but made tablets late. Waiting twice as long before a request changed nothing.
Counting wasted frames by why they were sent showed the cause at once. Always spacing frames without data by 0.45 s made links look silent, and some were swapped.

**What was left.** The mean share is 0.97 or more, but a tablet's lag moves by about 2 s, which is a tenth of a window. The misses are mostly at 0.83 or 0.84 of the cut, or at 5.0 to 5.8 s. On channels of 2 to 5 Mbit/s,
in the runs that were traced, a link was made in the judged time, or the post let in 50 s of the channel before it knew that it was shared.

**A second fix.** A loss is told three times sooner than other news, the post keeps less waiting, and channels of up to 75 a second for each tablet use feeders. [The entry on slow radios](../one-queue-for-all-links.md) has the figures.

**What is left.** By copies alone, one of the 50 runs of `TestLossyAndDeepChannelsKeepEveryPromise` got 78% of its cut. It has not been traced, and has since passed after unrelated changes. One of 50 runs on new seeds got 73%: six nodes with 20% loss spent a third of the air on frames without data, for a reason that is not known.

Since [idle links no longer repeat marks](../history-by-air.md), 299 of 300 runs on new seeds kept every promise, on the five sites of the table. The other was the deep channel with no loss, at 0.83 of its cut and 5.3 s late.
So did 299 of another 300, on seeds 91001 to 91060. That miss was six nodes with 20% loss, at 0.80 of their cut and 2.6 s late. It is now the test, and has not been traced.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out shared channels and group frames.
