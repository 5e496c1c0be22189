# Getting every tablet's report to the post

## The problem

The operator needs each tablet's lag, disk and last contact, and the place where a relay would help. The running
values in each frame carry only the one worst lag. Reports from 800 tablets had to cost under 2% of any link, take no
frame from data, and keep an idle link at 5 frames a second.

All figures are from the simulator (`TestCost` in `internal/host/overview`), on the 800-node scenarios.

## What a report says

The name of the worst laggard does not say where to send a relay: behind a bridge, all of a district lags alike, and
the worst is whoever is farthest from the bridge. So each report also lists the tablet's links and their measured
rates, which is 12 of its 23 bytes, and the post finds the smallest cut with the checker's own code. On `bridges-800`
it reads 350 to 354 packets/s, busy or idle. In `demo`, on real processes, it read 476 where the links give 475.

Two first guesses gave wrong answers:

- **Leaving out tablets that had not reported, and links not yet measured.** Each gap looked like a narrow place: on
  `levee-800`, whose cut reads over 300 once all have reported, the post blamed one tablet at 78 packets/s. Both now
  count as ample. That can hide a narrow place for a while, which the page says, but cannot invent one.
- **The higher of the two ends' rates.** A real link throttled to 40 datagrams a second read 53, from the end that sent
  only acknowledgements. The cut is still found with the higher figure, but shown with the post's side's: 37 to 39.

## How they travel

A report goes to any neighbour with a smaller hop count, as a rider that waits for a frame. A relay queues one report
a tablet, and a newer one replaces it in place. That bounds memory and is fair to far tablets.

A rider on an idle link draws an acknowledgement, so we first batched them 1.5 s apart. On idle `bridges-800`, from
30 s to 60 s after a cold start:

| Batch, gap | Frames a second: mean, busiest link | Most tablets not yet heard |
| --- | --- | --- |
| No reports | 4.59, 4.87 | All |
| 24 riders, 1.5 s | 4.61, 4.87 | 397 |
| 72 riders, 1.5 s | 4.61, 4.90 | 300 |
| 48 riders, 0.5 s | 4.63, 5.00 | 4 |
| 24 riders, 0.25 s | 4.64, 5.13 | 1 |

Reports add little, but other messages have already used most of the room above the four heartbeats. We kept 1 s while
the stream is idle, when freshness matters least, and 0.1 s while it flows and frames leave anyway.

## The queue was not enough

We believed that replacing in place made a narrow link's reports rarer but no older. That is true of one relay, and the
unit test had one relay. On `levee-800`, 200 hops of narrow links, every relay gets slightly more than it can send, so
each grows a queue, and the waits add up. A 120 s run hid it, since no report can be older than the run. What gave it
away was that reports were older on busy links (median 75 s) than on idle ones (58 s).

We considered and did not build: a period fixed by the site's size, which would be 30 s at 800 tablets even on a good
mesh; and dropping reports that wait, which over 200 hops could lose the same tablet again and again.

Now a relay counts the tablets that report through it, works out the period at which they would fill 80% of its
budget, and passes the larger of that and what it was asked to the tablets beyond. On `levee-800` at 25 updates a
second, from 370 s to 400 s:

| | Median age | Worst age | Share of the worst link |
| --- | --- | --- | --- |
| Every 3 s, with queues | 211 s | 274 s | 1.3% |
| The period passed outwards | 7.5 s | 15.8 s | 1.0% |

The price is on shallow meshes, where the queues did no harm: flat out on `bridges-800` the median age went from 2.3 s
to 4.0 s. A report carries its period, so that the post knows when to call that tablet silent.

## Effect on the stream

Nine flat-out runs of 48 nodes, with and without reports, gave mean shares of 0.953 and 0.949 for the first design, and
0.951 and 0.954 for the second. Single runs differed by up to a point either way, so we take both for noise.
