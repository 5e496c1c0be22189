# Mass returns

## The problem

When a quarter of a valley came back together, everybody else was 16 to 40 s stale, and the post fell to 44 packets/s on a cut of 1,200. At 6,000 tablets, those that returned
[took 88 s](where-the-time-goes.md) for what their links could bring in 5. Traces of each tablet's links showed four causes.

1. **The post nearly stopped,** so that the slowest of them would be current in a minute, and the checker excused that.
2. **They linked badly.** They were an island for 5 to 7 s. Then they took so many slots that some current tablets had one useful link left, of 392 under a load of 600.
3. **They relayed the live stream** whenever the site changed, and their own return was a change. History then got 250 to 580 packets/s, of links that bring 1,570.
4. **Their plan grew by 15% a second** from nothing, so they took 8 s to fill their links.

In a fluid model the order does not matter: a tablet is current after its backlog over its intake less the load. But two windows carried 1,180 packets/s where one carries 1,530, and a reader can use nothing beyond its gap.

## The design

| rule | where |
| --- | --- |
| The post does not slow where the load fits. The tablet measures the load by the post's head, and asks only that a burst does not outrun it. | `admit/load.go` |
| Among twelve or more peers, tablets that are behind [keep apart](../docs/design/links.md#when-many-return-together) from current ones, but for a few doors. | `peers/returning.go` |
| There they take history first. They relay only for a neighbour that is a second behind, and at first only for the 3 s in which it can win another link. | `coded/relay.go` |
| In a crowd on Wi-Fi with twelve or more peers off its channel, news goes before replays, all speakers share one least rate, and the post does not slow either. | `overhear` |
| Among many peers they also plan for 90% of their links in the first 5 s. | `coded/relay.go` |

The wire is unchanged. Sites with fewer peers in reach choose links and relay as before, since their tablets have no other way.

## Results

Each is one simulated run, on seeds that nothing was tuned on. *Stale* is the 95th percentile of the worst tablet that never left, and *current* is when the last to return was within 2 s of the stream.
The valleys have camps along a river, and a load of 600 with a storm of 850. `tools/returns/sites.py` draws the last four kinds. Before is 35650f1a, and after is the first form of this design, which lacked [the mends below](#wrong-guesses).

| site | runs | stale before | after | current before | after | fluid model's current |
| --- | --- | --- | --- | --- | --- | --- |
| A valley of 200, a quarter away for 65 s | 9 | 10.7 to 19.9 s | 0.3 s | 55 to 60 s | 46 to 50 s | 38 s |
| 150, away for 90 s | 6 | 29 to 41 s | 0.2 to 0.3 s | 58 to 60 s | **60 to 66 s** | 54 s |
| 120, returning over a minute | 3 | 41 to 44 s | 0.2 to 0.3 s | 77 to 82 s | **80 to 100 s** | 75 s |
| 150, away for 40 s, returning into churn | 3 | 0.8 s | 0.3 to 0.8 s | 78 to 83 s | 26 to 30 s | 19 s |
| The same, and then a blackout and a dead post | 3 | 0.9 to 1.0 s | **1.2 to 1.5 s** | 88 to 92 s | 28 to 30 s | 19 s |
| A hall of 120 with slow dials, a third away for two minutes | 3 | 34 to 37 s | 0.2 s | 61 to 64 s | **64 s** | 56 s |
| Towns of 160 behind satellite links | 3 | 1.1 to 1.8 s | 1.4 to 1.7 s | 60 to 70 s | 29 to 31 s | 24 s |
| 120, a third beyond four crossings | 6 | 0.2 to 4.0 s | 0.2 s, and **19.0 s** once | 48 to 57 s | **50 to 63 s** | about 35 to 45 s |
| 80, with two crowds on Wi-Fi | 6 | 1.0 to 5.8 s | 1.8 to **12.5 s** | 67 to 94 s | 51 to 77 s | not worked out |

The fluid model gives each tablet four of the best links, or the crossings, from the moment of its return. Its staleness is only the trip, of 0.05 to 0.3 s, and the 3.3 s of a takeover: the mean load fits on all of these.
Where tablets are now current later, the old post had stopped for them. No post that goes on can match that after a long absence.

Frames for each delivery fell by about 1% in the valleys, and rose from 1.22 to 1.24 in the hall. In the calm valleys about half as many links ended. The simulator took the same time.

On one new seed of `any_day.py`, the last form left the median and the worst lateness as they were, and took the 90th percentile from 3.6 s to 2.7. That build has other changes too.

At 6,000 tablets, those that returned had what they missed 19 s after the phase's end, from 88, against a limit of 5.3. The others' staleness was 6.4 s, from 5.7, and 8.8 s in a valley of 3,000.
Most of that is the first post's start, whose pile lasted until 40 s.

Timed in turn on a quiet machine, b07c86f4 against 725d3758, on new seeds 331070 to 331072:

| | b07c86f4 | 725d3758 |
| --- | --- | --- |
| Valley of 200, back at 85 s: the others' p95 | 15.8, 23.1, 20.0 s | 0.3, 0.3, 0.3 s |
| The last is current in | 57, 58, 59 s | 45, **65**, 44 s |
| Valley of 300 through the whole bad hour: p95 | 2.0, 1.0, 1.6 s | 1.5, **1.5**, 1.4 s |
| The last is current in | 93, 92, 93 s | 31, 32, 30 s |
| Drawn sites flat out that keep every promise, and the worst share | 118 of 120; 0.817, 0.912, 0.847 | 118 of 120; 0.824, **0.905**, **0.819** |
| Drawn days that break no promise | 118 of 120 | 118 of 120 |

### Large valleys, on new seeds

These are whole bad hours on 40 km with an unwatched takeover. b07c86f4 and 9d2ed922 ran in turn on a quiet machine of 32 cores, and none broke a promise. Each cell has the old figure first.

| tablets, seed | stale: median | 95th percentile | worst | the last is current in | frames for each delivery | wall time | processor time |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3,000, 7801 | 1.7, 1.5 s | 5.7, 4.4 s | 7.9, 5.8 s | 103, 53 s | 1.29, 1.27 | 284, 239 s | 7,100, 6,900 s |
| 3,000, 7802 | 2.3, 1.6 s | 7.2, 4.3 s | 8.7, 6.3 s | 107, 48 s | 1.29, 1.28 | 257, 245 s | 6,600, **7,000 s** |
| 6,000, 7803 | 4.1, 1.6 s | 8.5, 4.7 s | 10.8, 7.2 s | 95, 53 s | 1.29, 1.28 | 514, 515 s | 13,200, **14,700 s** |

All three miss the aims, of 2.5 and 3 s. Of 31 small valleys on new seeds, [one missed its aim](bugs/spread-returns-slow-the-post.md).

## What each change gained

The first three rows are six seeds of 100 tablets on a still site, and the fourth is one more. The others are one or two seeds of 150 that return into churn, which were used for tuning.

| change | stale | current |
| --- | --- | --- |
| None | 10 to 25 s, at worst | about 60 s |
| Doors, with no relaying in the first 12 s | 2.4 to 6.5 s, at worst | |
| And a view that discounts them, fast links only, and a price for doors | 1.0 to 2.5 s, and 10.9 once, at worst | |
| And a post that does not slow | 0.3 s, and 1.5 at worst | 55 s |
| Under churn: none | 0.9 s | 83 s |
| All of the above | 0.3 s | 70 s |
| And no relaying unasked | 3.3 and 1.5 s | 33 and 30 s |
| And one door for each current tablet, and no bids while links are full | 1.2 s | 35 s |
| And the opening plan | 0.7 and 0.3 s | 31 and 31 s |

## What lost

| option | result |
| --- | --- |
| Always relay | The others are at most 0.4 s stale, but catching up takes 74 s for 55, and breaks `admission`. |
| Never relay unasked, and let current tablets lend any slot | Under churn each freed slot goes to a tablet that is behind, since only those are open. Doors grew from 26 to 58, and one tablet was left with a single useful link for 6 s. |
| A plan of 30% over the intake, in place of the opening plan | 32 s for 31, and 0.8 s stale for 0.3 |
| The post decides whether the load fits | Not built. It knows only the least that a tablet's links bring, which was 780 where better links gave 1,250. And the lowest ceiling would hide that of a tablet for which the load does not fit. |
| No ceiling at all where the load fits | A burst could then make a short backlog long. A ceiling of 93% of the intake costs a steady load nothing. |

## Crowds on Wi-Fi

The rules above left two of six such valleys over 7 s stale. The late tablets were current ones in the cell, whose air was taken by replays and by many speakers. Each cell below is the most that waited at the post, in seconds, on three seeds
that had been bad, with a shorter warm-up.

| option | three seeds |
| --- | --- |
| As it was | 2.3, 6.1, 9.9 |
| News before replays | 4.2, 1.1, 1.3 |
| That, one least share for all speakers, and no slowing where the load fits (kept) | 0.9, 1.3, 2.5 |
| News first and no slowing, and tablets in the cell prefer and bid for links out of it | 2.9, 1.2, 1.8, with 0 to 10% more frames than the row above |

Three noisy runs cannot part those rows well, and the last two rules of the kept one were not measured alone. On the six valleys of the first table, two of which are among those seeds, it gave 1.4 to 4.7 s of staleness, against 1.0 to 5.8 before all this.
Tablets were current in 37 to 66 s, from 67 to 94. The worst known site went from 40.3 s to 6.0.

## Wrong guesses

- **A flat price for doors.** It also made a rare crossing as cheap as any door. A district that had been cut off lost its crossings three times in 17 s, its intake fell under the load, and the post stopped for it. That is the 19.0 s above, which is now 0.2.
- **Relaying unasked wherever few current tablets are in reach.** In that district there were none, and all 40 relayed for nobody.
- **That relaying on demand is rare.** At 6,000, one tablet whose links had not warmed up held the post to 173 a second. Every current tablet then looked starved, and 260 of 600 relayed for 18 s.
- **That other current tablets in reach can be doors too.** A tester (a model) put 14 returning tablets behind two gates, on links of 100 under a load of 120. Each gate lent one link, and they took 118 s where the old build took 47 to 52.
  A gate now sees from the names in beacons that it is one, and they take 45 to 53 s. Stronger bids by the district, with a looser limit at the gate, mended one seed of three.
  Under a load of 170 the post still slows on two seeds of three, by 18 s against the old build's 21 to 26, and that breaks the new rule.
- **That 0 is a load.** A tablet that returned before the post made anything kept that measure under any ceiling. Two kept trials showed it.
- **Letting a link's failed requests fade.** That changed the timing of every lossy site, and a kept trial then met a governor that creeps up from 75 to a cut of 108. They are now forgotten after 3 s of silence. The governor's weakness remains.

## The checker

[Its rule](../docs/laboratory/checker.md) for a load that fits fails the old build in the valley of 200. A second reader (a model) found that its first form excused a pile by the poor links of the returning tablet, and by a stop in the first 10 s. Both were mended.
Three kept trials then failed it for reasons that the promise excuses: updates behind a revoked bridge, which nobody could bring, and a post whose disk failed until the site settled. The reader accepted those changes, and two later ones.
A spell too short for `rate` may keep the rule too, which a drawn return needed. And a new term at the change excuses a pile for 10 s. Campaign seed 4611686018427388000 needed that: a burst of three times the cut ended just before a promotion.
The post was asked for no ceiling there. Its window was full, as the mesh drained the burst.

## What is left

- **Returns that are spread out** take up to 100 s where 75 is possible. A link between two tablets at different places in the history serves only the one behind, so the other has three. There are too few doors for all.
- **A tablet knows only its own intake.** If the load is over 85% of a cut elsewhere, is not flat out, and is under 80% of that intake, it asks for no slowing. A backlog of nearly 45 s is then cleared late.
  So is one whose load stops fitting late in the minute. No trial has shown either.
- **One tablet of 1,500 kept a link of 50** for 50 s, and was the last by 15 s. So did one in a tenth valley of 200, which was current at 65 s: later than with the old post.
  Why neither swaps it was not traced. Their pairs may have been taken for rare, which exempts them from the rule for fast links.
- **[Crowds on one Wi-Fi](bugs/valley-with-cells-is-stale.md)** can still be over 5 s stale.
