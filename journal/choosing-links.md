# Choosing four links

A tablet at a real site hears about a hundred others and can hold four. The links that decide the stream's rate are
weak ones, across a river or between crews, and both their ends have many better offers.

## What the prototype showed

A throw-away model came first: 800 nodes, a fluid stream in one-second steps, no packets or loss, and news that
travelled at once. Its figures are the held cut, as mean/worst percent over 10 seeds.

| rule | result |
| --- | --- |
| The strongest four | Crews and rivers never connect: 0/0 |
| Four at random | Crews 67/39, river 7/0, of min(bound, 300) |
| Rate × backlog difference alone | 100/94 at 300 packets/s. Flat out, 87/36 of the bound with 0.38 changes a node and minute. The likely cause is that a link looks useless once it has relieved its cut |
| The same, with each link valued by the flow that could bypass it within 3 hops | 94% or more at 300 in every run. Flat out 95% on average, and 53% at worst. With 2 hops, 93/33 against 95/69 |
| No island label, and no test for catching up | A healed river got 13/0: quick laggards outbid the weak crossings |
| Comparing prefixes that are up to a second old | 12 changes a node and minute |
| Signal steps without measuring | 77% at worst, since 40 and 84 packets/s look alike |
| Bids for fewer hops | Depth fell from 36 to 26, for 0.39 changes a node and minute |

We kept the bypass, the island label and measured rates. Beacons show a lag in seconds and not a prefix, so a stale one
is still nearly right.

## How options were measured

A packet run of 800 tablets costs about 400 core-seconds. So most options were tried with the real `Chooser` on the
emulated air and a fluid stream (`mesh_test.go`, `stream_test.go`), with constants changed between runs. Three sets were used:

- **Large**: 44 runs of 800 tablets (even, crews, river, corridor and the flood site), at 300, flat out and under churn.
- **Small**: about 60 runs of 150 to 270 tablets, which are sparser and harder.
- **Flood**: the flood site's minute of churn, on four seeds.

Shares are the least held cut from 60 s on, as mean/worst. Runs diverge after any change, so a difference of about 0.02
in a mean, or 15 packets/s on Flood, means nothing. The bound ignores that one tablet may be the only gateway for two cuts, so
some flat-out worsts near 0.6 are beyond any rule.

## Taking parts away

An early version, on Large:

| version | share at 300 | share flat out | worst changes flat out | rate under churn | depth |
| --- | --- | --- | --- | --- | --- |
| Whole | 1.00/1.00 | 0.96/0.72 | 0.03 | 0.99/0.81 | 36 |
| No backlog pressure | 0.66/0.21 | 0.48/0.10 | 0 | 0.62/0.17 | 40 |
| No bids for a short supply | 1.00/1.00 | 0.96/0.80 | 0.17 | 0.98/0.92 | 36 |
| A view of 2 hops | 0.99/0.77 | 0.94/0.79 | 0.09 | 0.94/0.71 | 36 |
| A view of 1 hop | 0.90/0.49 | 0.71/0.40 | 0 | 0.84/0.51 | 38 |
| 1 bidder in earshot at a time, not 2 | 1.00/1.00 | 0.94/0.72 | 0.06 | 0.98/0.78 | 37 |
| 5 at a time | 1.00/1.00 | 0.96/0.80 | 0.08 | 0.95/0.79 | 35 |
| Any number | 1.00/0.93 | 0.95/0.75 | 0.07 | 0.93/0.76 | 35 |
| Free slots filled by rate alone | 0.99/0.77 | 0.93/0.71 | 0.06 | 0.91/0.78 | 38 |
| Hysteresis of 25, not 10 | 0.99/0.90 | 0.94/0.80 | 0.23 | 0.95/0.70 | 37 |

Pressure does the work: the view alone cannot see a cut that is larger than itself. The limit on bidders matters less
than we expected. It stays because swaps made at the same moment can each count on the other's link as a bypass.
Bids for a short supply add nothing to a still site, and stay for churn and convoys (below).

## What failed

**"Advancing faster than the stream" does not mean healthy.** The post slows to let a laggard drain, and the laggard then
outruns it through however narrow a cut. Crews sat at 132 packets/s, with dozens of free pairs in reach, for 80 s. While the post holds back, a laggard
now has to beat the recent demand, and 300, to count as catching up.

**Rare pairs starved.** A crossing's bid of 110 waited behind a crew's bids of 170, which kept being renewed. A bidder with
only one or two peers to choose from now skips the queue. With the previous fix, and a truer fluid, the worst share at 300 went from 0.44 to 1.00.

**The present pace is a bad measure of need.** With real packets, a corridor of 120 healed from a partition, and the pace
swung between 33 and 370. At each dip the gateway's links looked spare and were sold, and it made 2.1 changes a node and minute at a share of 0.58.
Links are now valued against the highest recent pace. A peer in view with ample flow to this node no longer
draws a bid, whatever its lag. With both, and a fix to the scheduler, the same run made 42 link drops in all (139 with only the first), at a share of 0.99.
Capping every gain by the view, and not only those with ample flow, cost share flat out: 0.93 against 0.95 on Small.

**Pressure that builds up over time**, as a virtual queue would, was meant to free stuck cuts. On Small, flat out, it
made needed links fight each other:

| most that pressure may grow | share | changes |
| --- | --- | --- |
| Not at all | 0.92 | 0.010 |
| 1.5 times | 0.90 | 0.073 |
| 2 times | 0.89 | 0.103 |
| 3 times | 0.87 | 0.119 |

A lighter reserve did better. A 43 packets/s crossing could not outbid links that were only a reserve while those weighed 0.12 of
their rate. They now weigh 0.05.

**Tugs of war.** A tablet that two cuts both need swapped the same links every 5 to 10 s. It now adds the worth of each link that it gives up to its price. With a toll that
faded in 100 s, the swaps only came later: up to 0.24 changes at 300, a minute after churn. So the toll lasts until one
of the tablet's links is lost or changes rate.

**Random gains.** Jitter on the gain let a lucky draw pass the threshold long after settling, so it now only ranks. Taking it out
showed a bug that it had hidden: bids are rounded in the beacon, so equal bidders each saw the others as higher, and none moved.

**A healed corridor of 120 that does not rest in time** is not fixed. We suspected the tablets' backlog, but that was gone before the judged
time. The publisher's pile was not: the post drained it at up to 530 packets/s, across a cut that was already at its bound of 483.
Lags beyond the cut rose from 0.1 to 0.6 s, demand rose by a third, and both drew bids. Run for 240 s on two seeds, the site made 45
and 11 changes between 90 and 130 s, and none once the pace was back at 300. The same bids are what widens a cut flat out, and no tablet can
see that this one has no more to give, so the rule stays.

## Churn

The prototype kept a vanished peer's slot for 5 s, to save changes. But changes under churn cost little, and
a slot kept is a link missing. On the flood site the smallest cut was mostly not the river. It was some single tablet that had lost three links.

| slot kept for a vanished peer | mean cut on Small | seconds with anyone detached | river held, of 331 in reach (flood site, one seed) |
| --- | --- | --- | --- |
| Always | 280 | 1.4 | 318 |
| Never | 278 | 0.5 | 303 |
| If the view shows no bypass (chosen) | 281 | 0.4 | 318 |

| on Flood | mean cut |
| --- | --- |
| Reserve of 500, refilled at the next scan | 252 |
| Reserve of 500, refilled at once | 242 |
| Reserve of 800, at the next scan | 260 |
| Reserve of 800, at once | 278 |
| Reserve of 1,100, at the next scan | 277 |
| Reserve of 1,100, at once | 291 |
| A smooth weight, (demand/flow)², in place of steps | 272, and 0.89 against 0.94 flat out on Small |

With real packets, a reserve of 1,100 in place of 500 raised the flood site's mean cut from 244 to 275, and the worst tablet from 259 to 266 packets/s.
We chose 1,000. Filling at once is only for lost links: at a cold start it outruns the maps, and one corridor's first cut was 209, against 343.

A convoy at 20 m/s once held nine weakening links to a crew that it had left, and lost them all within 4 s. Discounting
links whose rate keeps falling cured it. So did the larger reserve, and the discount went.

## No signal strength

Assuming that an untried peer is as fast as the best made tablets give up good links for unknown ones. On Large with the signal hidden, that gave 0.96/0.65 at 300
and 0.73/0.27 flat out. An untried peer is now expected to be as fast as those measured lately. With that and the other changes, the still sites at 300 gave 0.97/0.87.

## Never cutting off a region

A link with no bypass in view may be a bridge, or part of a long loop. Hop counts would tell, but they count to
infinity in a cycle. The root's beat already floods the island, so each end says whether the link brought it
the beat first. If neither, both have another way to the root.

## Later figures

These stood on the performance page until it was measured afresh.

Fresh sites with 0, 1, 5 or 10% loss. An uneven load is spells of 1 to 8 s at 30 to 300 packets/s, with silences and bursts of 900.
`go run ./tools/linksweep` adds walks, churn, partitions and noisy radios.

*Figures of commit 9aac14f5.*

| site | load | worst share | its seed, loss | worst p99 | its seed, loss | runs that kept every promise |
| --- | --- | --- | --- | --- | --- | --- |
| even | flat out | 0.956 | 1000, 0% | 1.26 s | 1002, 5% | 3 of 3 |
| even | uneven | 1.000 | 1003, 10% | 1.39 s | 1003, 10% | 3 of 3 |
| crews | flat out | 0.930 | 1007, 5% | 1.35 s | 1006, 1% | 3 of 3 |
| crews | uneven | 1.000 | 1009, 0% | 1.02 s | 1010, 1% | 3 of 3 |
| river | flat out | 0.968 | 1012, 5% | 1.22 s | 1014, 0% | 3 of 3 |
| river | uneven | 0.987 | 1015, 1% | 1.25 s | 1016, 5% | 3 of 3 |
| corridor | flat out | 0.876 | 1020, 1% | 2.42 s | 1020, 1% | 3 of 3 |
| corridor | uneven | 0.957 | 1022, 10% | 3.33 s | 1022, 10% | 3 of 3 |
| shelter | flat out | 0.904 | 1026, 5% | 1.62 s | 1026, 5% | 3 of 3 |
| shelter | uneven | 1.000 | 1027, 10% | 0.57 s | 1027, 10% | 3 of 3 |

30 of 30 runs kept every promise.
