# Where the time goes at 6,000 tablets, when machines fail

This repeats [the first table](where-the-time-goes.md), which has the method and the meaning of each column, after the changes to [mass returns](mass-returns.md) and [stalled links](stalled-links.md).
The question: do 6,000 real processes now keep their promises, when a tenth of the machines really lose power at the peak?

## The answer

**No. They carried 46% of the load, which is less than last time's 71%.** Nothing that was accepted was lost or out of order. The hour was harder and the machines were worse, so the two runs do not measure the changes between them.

| | least possible | 6,000 real processes | simulated |
| --- | --- | --- | --- |
| Deliver 139,500 updates, offered over 240 s | 240.6 s | **Not done.** 64,290 were accepted. At that rate all would take 520 s. | 241.6 s |
| Staleness at the 95th percentile, for the worst tablet that never left | 0.6 s | **132 s** | **15.3 s** |
| 1,500 tablets that were off for 40 s have what was offered until 10 s after their return | 5.3 s later | 123 s later | 19.5 s later |
| The pause when the post dies | | 3.4 s | 3.3 s |
| Promises | | `durable`, `prefix`, `eventual` and `admission` kept. `rate` and `delay` could not be judged, since boxes kept losing touch, so the site never settled. | all kept |

What stands in the way, largest first:

1. **The post waits for the slowest machine, and 14 of 150 had 30 to 53% of their time stolen.** Updates spent their time at the post: about a second on the way, against up to 126 s of waiting. The machines were 31 to 57% idle.
   The post accepted under 150 a second from 36 to 48 s, before any tablet had returned. Boxes stopped hearing each other about 190 times, counting the loss of power. Each machine is a slice across the valley,
   so we do not know how much of this was a true narrowing of the cut.
2. **The new post accepted 1 or 2 updates a second from 160 to 180 s, and 15 until 200 s.** The first part is most likely a fault of the product, [now mended](bugs/new-post-waits-for-tablets-that-are-catching-up.md): tablets that were far behind seemed current for an instant at the new term.
   The rehearsal had shown 6 s of it, which we took for its full disks. The second part looks like the least ceiling that the post sets for a tablet that catches up, a twentieth of its intake. That is not traced, and nor are five dips to about one a second before the takeover. The run was not repeated with the fix.
3. **In the simulator, losing whole slices leaves a pile that takes two minutes to clear.** The loss comes in churn and in a burst of 900, where the mean cut is 244. The post then waits up to 15.6 s, and clears that at 650 to 900 a second on links that could carry 1,168.
4. **A new site's post accepts nothing for about 8 s.** Links form for 4 s, and it then waits for every member, since a copy of its disk could otherwise give out number 1 twice.
5. **Returning tablets now take 3.7 times their limit** in the simulator, where they took 17. On the first table's own hour they took 19.0 s, from 88, while staleness went from 5.7 to 6.4 s, nearly all of it at the start. That run was of an early form of the change.

## The runs

The site is [a valley of 40 km](../tools/phases/valley-6000-machines-lost.json), from a seed that nothing was tuned on. Both columns are one run each of the same build, which has the Go of 7a74cb6a.
The real one had 150 virtual machines of 5 cores, with 40 nodes on each, and took 106 core-hours. Their speeds can differ twofold, and their network uses their cores.

Every tenth machine lost power at 99 s, with its unsynced writes. Their boxes were started again at about 120 s, and their nodes were up at 131 s. The scenario's file has those as events, for the simulator; the real run had it without them.
Only the post's process lost power at 150 s, and not its machine, so its panel lived. No operator acted.

A rehearsal of 600 on nine good machines carried all its load through the return and the loss of one machine, until the spare's disk of 110 MB was full at 172 s.

## When tablets had finished each phase

| phase | tablets | limit | real: half | 90% | last | tail | simulated: half | 90% | last | tail |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0-20 s: 450 a second | 4498 | 0.6 | 3.8 | 9.2 | 10.2 | 1.0 | 7.8 | 8.6 | 10.4 | 1.8 |
| 20-60 s: crash of 1500 | 4498 | 0.6 | 10.4 | 13.6 | 32.2 | 18.5 | 0.5 | 1.2 | 1.4 | 0.2 |
| 60-70 s: 600 a second, restart of 1500 | 5998 | 5.3 | 22.2 | 27.7 | 122.8 | 95.1 | 0.9 | 14.3 | 19.5 | 5.2 |
| 70-90 s: churn | 5998 | 0.6 | 47.4 | 49.4 | 144.8 | 95.4 | 1.0 | 3.9 | 10.4 | 6.4 |
| 90-99 s: 900 a second | 5398 | 0.6 | 108.5 | 109.5 | 116.7 | 7.2 | 3.5 | 5.3 | 8.9 | 3.6 |
| 99-105 s: power_loss of 600 | 5398 | 0.6 | 124.5 | 125.6 | 130.4 | 4.8 | 8.8 | 10.3 | 10.5 | 0.2 |
| 105-130 s: 600 a second | 5398 | 0.6 | never | never | never | never | 6.2 | 7.1 | 8.8 | 1.8 |
| 130-131 s: end of churn | 5398 | 0.6 | never | never | never | never | 6.0 | 6.8 | 8.2 | 1.4 |
| 131-150 s: restart of 600 | 5998 | 1.7 | never | never | never | never | 11.2 | 12.1 | 18.1 | 6.1 |
| 150-240 s: power_loss of the post | 5998 | 0.6 | never | never | never | never | 0.6 | 1.2 | 1.6 | 0.4 |

## Single updates

| phase | real: offer to delivery | waiting for the post | on the way | simulated: offer to delivery | waiting for the post | on the way |
| --- | --- | --- | --- | --- | --- | --- |
| 0-20 s: 450 a second | 4.96, 9.77 | 3.27, 4.54 | 1.31, 7.42 | 8.77, 11.08 | 8.10, 8.65 | 0.53, 3.41 |
| 20-60 s: crash of 1500 | 8.88, 14.06 | 6.96, 10.52 | 1.23, 6.72 | 2.74, 8.06 | 2.04, 7.14 | 0.51, 1.60 |
| 60-70 s: 600 a second, restart of 1500 | 14.78, 22.08 | 13.79, 20.27 | 1.06, 5.72 | 0.58, 1.88 | 0.00, 0.26 | 0.54, 1.79 |
| 70-90 s: churn | 41.01, 48.26 | 39.95, 45.87 | 0.91, 4.24 | 0.60, 2.15 | 0.00, 0.00 | 0.60, 2.15 |
| 90-99 s: 900 a second | 53.99, 108.67 | 53.11, 107.26 | 0.80, 4.17 | 1.44, 5.55 | 0.46, 0.55 | 1.05, 5.21 |
| 99-105 s: power_loss of 600 | 119.21, 124.81 | 118.36, 123.23 | 0.61, 2.02 | 4.53, 9.95 | 0.76, 1.01 | 3.90, 8.96 |
| 105-130 s: 600 a second | 126.96, 130.01 | 126.07, 126.87 | 0.76, 3.20 | 8.00, 11.11 | 6.84, 7.77 | 0.73, 9.62 |
| 130-131 s: end of churn | never | never | never | 5.87, 7.25 | 5.21, 5.29 | 0.66, 1.96 |
| 131-150 s: restart of 600 | never | never | never | 4.73, 11.88 | 3.24, 10.54 | 0.82, 2.76 |
| 150-240 s: power_loss of the post | never | never | never | 8.89, 16.57 | 8.14, 15.55 | 0.64, 2.17 |

## How the time was spent

| phase | a link is sending | a tablet is computing | cores: nodes | radio and readers | other | waiting for the disk | stolen | idle | disk is busy | overloaded | simulated: a link is sending |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0-20 s: 450 a second | 38% | 3.8% | 31% | 7% | 8% | 0% | 16% | 38% | 9% | 35% | 28% |
| 20-60 s: crash of 1500 | 35% | 3.8% | 22% | 6% | 8% | 0% | 15% | 50% | 8% | 24% | 48% |
| 60-70 s: 600 a second, restart of 1500 | 46% | 4.7% | 37% | 8% | 10% | 1% | 13% | 31% | 10% | 44% | 57% |
| 70-90 s: churn | 39% | 4.3% | 33% | 8% | 10% | 1% | 13% | 36% | 11% | 75% | 61% |
| 90-99 s: 900 a second | 36% | 3.9% | 30% | 8% | 10% | 1% | 13% | 39% | 10% | 74% | 70% |
| 99-105 s: power_loss of 600 | 28% | 3.8% | 19% | 6% | 8% | 0% | 10% | 57% | 6% | 68% | 59% |
| 105-130 s: 600 a second | 26% | 3.6% | 24% | 7% | 9% | 0% | 13% | 46% | 9% | 68% | 52% |
| 130-131 s: end of churn | 37% | 4.5% | 30% | 8% | 11% | 0% | 15% | 36% | 7% | 54% | 69% |
| 131-150 s: restart of 600 | 37% | 4.2% | 32% | 7% | 9% | 1% | 14% | 37% | 9% | 41% | 65% |
| 150-240 s: power_loss of the post | 16% | 2.3% | 18% | 5% | 6% | 0% | 14% | 56% | 8% | 26% | 55% |

## Why the last were last

In both, the last to finish after the return were those that had been off. In the other phases they were the farthest, or on real machines a mixture.

| phase | had been off | km from the post | links could bring | frames that came | box overloaded | simulated: had been off | links could bring | frames that came |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0-20 s: 450 a second | 0% / 0% | 8 / 38 | 1399 / 1405 | 522 / 442 | 35% / 11% | 0% / 0% | 1397 / 1391 | 394 / 367 |
| 20-60 s: crash of 1500 | 0% / 0% | 8 / 38 | 1519 / 1527 | 526 / 565 | 29% / 18% | 0% / 0% | 1507 / 1516 | 719 / 738 |
| 60-70 s: 600 a second, restart of 1500 | 17% / 98% | 15 / 23 | 1497 / 1287 | 682 / 769 | 41% / 79% | 17% / 100% | 1506 / 1406 | 856 / 1168 |
| 70-90 s: churn | 24% / 32% | 16 / 16 | 1468 / 1427 | 570 / 576 | 74% / 79% | 17% / 100% | 1481 / 1510 | 888 / 1327 |
| 90-99 s: 900 a second | 25% / 26% | 15 / 38 | 1442 / 1434 | 503 / 460 | 74% / 68% | 25% / 25% | 1484 / 1472 | 1039 / 948 |
| 99-105 s: power_loss of 600 | 25% / 27% | 14 / 38 | 1399 / 1388 | 391 / 313 | 67% / 70% | 25% / 24% | 1450 / 1420 | 862 / 805 |
| 105-130 s: 600 a second | 24% / 33% | 14 / 38 | 1431 / 1422 | 361 / 375 | 69% / 62% | 25% / 25% | 1457 / 1436 | 754 / 778 |
| 130-131 s: end of churn | 24% / 33% | 14 / 38 | 1462 / 1471 | 532 / 561 | 57% / 43% | 25% / 24% | 1486 / 1460 | 1028 / 1092 |
| 131-150 s: restart of 600 | 32% / 38% | 14 / 38 | 1477 / 1482 | 546 / 612 | 43% / 28% | 29% / 57% | 1500 / 1477 | 964 / 1090 |
| 150-240 s: power_loss of the post | 32% / 38% | 14 / 38 | 1502 / 1516 | 240 / 245 | 27% / 15% | 32% / 32% | 1513 / 1518 | 831 / 846 |

## Wrong guesses

- We meant to replace any machine with over 30% of its time stolen. A test of 6 s with every core busy, just before the run, found none over 13%. Under the real load, which wakes and sleeps all the time, 14 were. So that test is no guide.
- We took 150 small machines so that each one's logs would fit on the disk that loses power. That gave more chances of a bad machine, and more traffic between machines: other work than ours took 6 to 11% of the cores, against 3 to 6%.
- We thought that a limit on every disk would do for small disks. The post and its spare keep everything, and stop when they are full.

## The same hour again

The question, which only many machines can answer: was that run held back by the product, or by machines that lacked processor time? The same hour is run once more, with the new post's fix and with 7 cores on each machine in place of 5.

**Both.** With more cores the site carried 82% of its load, from 46%, and carried all that was offered until the post died. Then the new post nearly stopped for 40 s, for a few hundred tablets on the most starved machines.
It is one run of 51d6fc07 on 150 machines, and took 141 core-hours. The simulated column is the one above, so it is of an earlier build.

| | 5 cores a machine | 7 cores a machine | simulated |
| --- | --- | --- | --- |
| Accepted, of 139,500 | 64,290 | **114,051** | all |
| Staleness at the 95th percentile, worst tablet that never left | 132 s | **68.5 s** | 15.3 s |
| Machines with 28% or more of their time stolen | at least 14 | 5 | |
| The pause when the post dies | 3.4 s | 3.3 s | 3.3 s |
| `durable`, `prefix`, `eventual`, `admission` | kept | kept | kept |
| `rate`, `delay` | not judged | **broken**: 68% of what was due from 210 to 230 s, and a short backlog outlasted its minute | kept |

| phase | offer to delivery: typical, slowest 1% | simulated | the last tablet had it, after the phase's end | simulated |
| --- | --- | --- | --- | --- |
| 0-20 s: a new site | 11.6, 14.3 s | 8.8, 11.1 | 13.6 s | 10.4 |
| 20-60 s: 1,500 are off | 7.4, 11.7 | 2.7, 8.1 | 4.1 | 1.4 |
| 60-70 s: they return | 1.3, 3.8 | 0.6, 1.9 | 67.8 | 19.5 |
| 70-90 s: churn | 1.6, 4.6 | 0.6, 2.2 | 64.6 | 10.4 |
| 90-99 s: 900 a second | 2.6, 13.4 | 1.4, 5.6 | 50.4 | 8.9 |
| 99-105 s: 15 machines lose power | 6.5, 15.9 | 4.5, 10.0 | 51.7 | 10.5 |
| 105-130 s | 7.6, 16.2 | 8.0, 11.1 | 55.1 | 8.8 |
| 131-150 s: they return | 4.4, 12.1 | 4.7, 11.9 | 62.5 | 18.1 |
| 150-240 s: the post dies | 44.7, 48.5 | 8.9, 16.6 | never | 1.6 |

The differences, largest first:

1. **The new post accepted 14 to 230 a second from 162 to 204 s.** At the takeover the worst tablets lacked 40,000 packets. They were on boxes 95 and 135, had been off from 20 to 60 s, and had lost power again at 99 s before they had caught up. Box 95 had 48% of its time stolen.
   The old post had not slowed for them. The new term restarts the minute in which a short backlog is due, and by their links' rates those backlogs were short. The pace rose again as the last few of them finished, at 204 s, which fits a ceiling that they set. The records hold no pulses, so that is inferred.
   The least pace, 14 a second, is the ceiling's floor. The stop of one a second is gone, so [that fix](bugs/new-post-waits-for-tablets-that-are-catching-up.md) held. The pile of 25,000 updates was never cleared.
2. **The returners took 68 s, not 20.** Their boxes were overloaded in 68 to 95% of those seconds, against 7 to 31% for the rest. A box runs one slice, so all of its 40 tablets may catch up at once.
3. **The first acceptance came at 10.3 s,** against about 8, and that pile lasted until about 55 s.
4. **An update is about twice as long on the way.** Each hop has the emulated radio's tick, and some a tunnel between machines. That was not measured apart.

A tablet was computing for 5 to 6% of the time under full load, and the machines were 43 to 52% idle. So the mean is not the limit, and the slowest machine is.
