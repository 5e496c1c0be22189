# Trials that passed by luck

Changes that only moved the timing broke four kept trials. Under other seeds they had been failing all along. I printed the governor's state once a second, with that of the
slowest tablets and of each node's choice of links, and mended what those showed.

| trial | seeds that pass, before | after, on seeds not tuned on | its own seed, after |
| --- | --- | --- | --- |
| `post-never-tries-its-neighbour` | 9 of 12 | 12 of 12, with shares of 0.88 to 0.99 | Share 0.93 |
| `cut-falls-on-a-long-ladder` | 8 of 12 | 12 of 12, with a p99 of 2.0 to 3.0 s | 2.6 s |
| `2006345` | 11 of 12 | 11 of 12 | 1.5 s, from 85 |
| `three-ways-that-fade` | 4 of 12 | **7 of 12** | **5.2 s**, from 4.9 |

No rule of the governor went, and it gained some. Its estimate of the cut rests on one noisy reading, the peak, and most of what follows guards that.

## A near peer that was tried last

With no signal, the post and the tablet beside it each tried the twelve members of a far crew in turn, which took up to a minute. A crew's members already used each other's
links to judge a stranger. The stranger now judges the crew in the same way, so the one peer outside it is tried first.

The cut then doubled, but the post needed 12 s to use it. A swap is no change of the site, and an old shortfall kept the pace from climbing. It now searches at once when a
tablet's own links were the cut, and come to bring half as much again. In the unit test 509 of 700 crossed after 5 s, and over 665 do now. The two were not measured apart on the trial.

## A cut that falls from 690 to 39

About 2,100 packets were on their way, and the slow link can clear 2,350 in its minute. Each row adds to those above it. The seeds are mostly ones that had failed.

| cause | change | result |
| --- | --- | --- |
| Past 2,048 packets the live run jumps the backlog, so the window opened. The tablet then took its links' 720 for its intake, asked for a ceiling of 10,000, and got 1,100 packets more. | Measure a backlog while the window still holds it. | The three worst seeds went from 31 to 89 s late, to 6 to 8 s. None of 5 passed. |
| The post leapt to twice a peak that was still falling, and planned for 656 for 50 s. | Leap from what is carried, if that is much less. | None of 3 passed. |
| The window began to shut at 600 more than usual, and let in 900. | It is shut at 600. | 6 of 8, with two rules from further down: the conditional search, and a frozen usual |
| A backlog's last blocks come in lumps. Between two the peak fell to 4, and then capped its own recovery. | The peak does not fall under the narrowest link. | 13 of 16, without those two rules |
| A tablet's last ceiling started a search, which planned 20% too much just as the promises fell due. | Search only if that lowers the plan. A tablet that the window already holds reports its best intake. | 17 of 18 |

Freezing what counts as usual during a collapse was tried too. It was one more rule, and the trial passes without it. Raising only the cap on what is carried, in place of the peak, left the collapse to restart the search.

Seed 204 is still 6.2 s late. When last traced, a late search on a cut of 39 read a peak of 49, and the plan took over 10 s to come down.

## A slow tablet that pauses in a new term

The restraint was armed only on a site that had been still for 5 s, and a new post counts those from its own start. So when a tablet behind a link of 40 paused a second into a term, the post ran at 300.
A site now also counts as still if it has not changed since the post gathered it. In 8 of 12 seeds the post is then back at 0.96 of the cut in the judged time, from 1 of 12.

That does not end the fault. On the other seeds the tablet still comes back far behind. The promise calls a backlog short by what was accepted, and the node by what was made. Where over 1,000 packets
are accepted only after the last fault, a backlog can be short to one and long to the other. Seed 404 fails, and I did not trace it.

## Orders that hid a short backlog

In `930043-seed-2` a third of the updates are orders. Fetching them early took half of a tablet's two links of 40, so its backlog of 40 s looked long, and the post raced ahead. A tablet limits such fetching while its backlog is short, but had two holes.

| cause | change | seeds that pass |
| --- | --- | --- |
| The limit ended once the stream was twice the intake. The post was held at 80, and the intake was 40. | Three times | Its own, and 6 of 12 |
| Once a reader of the latest had made the live run jump, orders in the gap had no limit. | They have it while a reader waits in that gap, which counts as backlog. | 10 of those 12 |

Keeping the limit until the backlog is long too passed one more, but that rule [made a boat's orders late](orders-first.md). Seeds 807 and 809 still fail.

## Three ways that fade

A link's quota is its rate over the pace, so every link that thins is as full as the plan. With a plan 5% over the load, the nine slow links were 93% full at 60% of the cut, and each fade left a queue.
The plan now rises six times as fast with the queue. That took the mean p99 from 5.2 to 4.9 s, and the mean share from 0.876 to 0.888.

Nothing else helped. Each row is the same seven or eight seeds, of which one passed before.

| change | pass | shares | p99, s |
| --- | --- | --- | --- |
| **Six times the room** | 7 of 8 | 0.85 to 0.94 | 4.4 to 5.1 |
| Sixteen times | 4 of 8 | 0.78 to 0.92 | 4.5 to 7.1 |
| Instead, plan up to 8% past the estimate while queues stand | 2 of 8 | 0.78 to 0.95 | 4.6 to 5.9 |
| Instead, slow twice as hard, by up to 20% | 3 of 8 | 0.81 to 0.90 | 4.2 to 5.4 |
| Eight times, and clear queues in 12 s | 6 of 8 | 0.82 to 0.90 | 4.0 to 5.5 |
| Six times, and size the window by the plan | 6 of 8 | 0.82 to 0.93 | 4.5 to 5.4 |
| The same, and clear queues in 12, 10 or 8 s | 3 of 7, 7 of 8, 5 of 8 | 0.80 to 0.95 | 4.2 to 5.7 |
| Six times, and idle links fill old blocks unasked | 3 of 8 | 0.82 to 0.92 | 4.6 to 5.7 |
| Six times, and at most 1 s of patience | 1 of 8 | 0.80 to 0.87 | 4.4 to 8.2 |
| Six times, the window by the plan, and at most 1.9 s of patience | 3 of 7 | 0.82 to 0.94 | 4.2 to 5.5 |
| Six times, and relays pass on 8% over their quota at once | 3 of 8 | 0.84 to 0.87 | 4.6 to 5.7 |

The first row flatters: new seeds gave 7 of 12. Most of the differences are chance, so none of these rows was kept for passing on the trial's own seed. [The site is still open](bugs/K27.md).

**Is there room at all?** I modelled only the far side: eight fading links in a row with half the load, where a loss is known at once. With the post capped at 80 to 88 packets/s, 37 of 40 runs keep both promises, with a mean p99 of 3.5 to 4.1 s.
So there is a little. In the simulator, a plan fixed at 98, a cap of 82 and a wider window passed 7 of 8 hard seeds, most near 4.3 s. A cap of 86 with a plan of 100 passed 4 of 6.

But 82 is 81% of the cut. It passes only because the load rises and falls, and it would miss `rate` flat out. [A governor that slows like that where links fade](lost/slack-for-fades.patch) gained nothing, and cost others their promise:

| | as kept | 16% slower from a queue of 0.84 s | from 0.44 s |
| --- | --- | --- | --- |
| Seeds that pass | 7 of 13 | 7 of 16 | 8 of 16, with the trial's own |
| Shares of four drawn sites that fade, flat out | 0.96, 0.89, 0.83, 0.76 | Not run | 0.85, **0.81**, 0.81, 0.74 |

**Where the time goes.** I later traced when each block became whole at each tablet. The trial's own seed was by then 5.5 s late. A late block takes 0.7 s to make, and is whole at the junction
1.2 to 2.1 s after it began. The other 3 s or so pass on the slow way, whose two ends each wait for symbols from the far one. For seconds on end the post admits over 90 packets/s into a cut of 101,
and the post's link to that way is full. In the middle of the way, under 2% of the symbols are repairs, and 2 to 5% teach nothing. So the time is spent in queues, and no one timer holds it.

These changes are mostly outside the governor. Each row is the trial's own seed, and seeds 101 to 111.

| change | pass, of 12 | mean share | mean p99, s |
| --- | --- | --- | --- |
| None | 6 | 0.887 | 5.02 |
| Links that fade have every frame acknowledged at once, and probe at their full rate | 4 | 0.863 | 5.10 |
| Up to 5 s of patience | 5 | 0.900 | 5.12 |
| Both, a report as soon as a block is whole, the window by the plan, and harder slowing | 8 | 0.885 | 4.96 |
| 5 s of patience, quotas for 15% more pace, and idle links fill whole blocks unasked | 0 | 0.837 | 5.71 |
| A relay takes its supplier's quota, if their rates are within 15% | 9 | 0.886 | 4.79 |

The last looked like a cure. Fades make equal links read from 48 to 54, so the lowest thins or puts off a block's last symbols. Without that the trial's own seed passes, at 4.45 s.
But on seeds 201 to 211, with the rule kept to links that fade, 8 of 11 pass both with it and without. The mean p99 is 4.87 s against 4.84, and the mean share 0.87 against 0.89. 
It is kept because it removes the cause that was traced in the kept trial, which fails without it. No gain on other seeds has been shown, and the site stays open.
The p99 varies by about 0.5 s from seed to seed, and a dozen seeds cannot show a gain of 0.2 s.

One lead is left. With that rule, seed 105 held an estimate of 67 to 82 for a minute. The slow way was then as full as at the true cut, and 4 s late at only 63 packets/s.

## Cost

On a new seed, 40 drawn sites flat out kept every promise with the same figures as before: a median share of 0.962, and 0.910 at worst. So did 40 drawn days, whose lateness went
from 0.86 to 0.89 s at the median, and from 4.3 to 3.9 s at the 90th percentile. The earlier shut may cost deep sites under churn, which I did not measure.
