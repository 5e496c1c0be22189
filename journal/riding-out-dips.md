# Riding out dips

## The problem

In a simulated bad hour a quarter of the tablets go off and return, 5% of the pairs change each second, the load surges, a tenth lose power, and the post dies. With 200 tablets on 2 km, those that never left were
15.4 s stale at the 95th percentile. Under churn another tablet is the worst each second. Each could carry the load over a minute, but the post followed every dip, and the updates piled up there.

Holding an update at the post makes nobody fresher. It only keeps the promises and lets orders overtake.

## The design

Each tablet tells the part of its backlog that has lasted: an average over 4 s, which is never more than the backlog itself. The post admits a share of what has been getting through, which falls with the worst of those.
One bound, the room, stops it before the slowest link could no longer clear the backlog in its minute.

That replaced three rules and their state: a credit that only a load which fitted could earn, a sharp shut after each change, and a cap on the window's growth. Since an overload now gets the same room as a load that fits,
a site with a fifth of its pairs changing each second gives 377 packets/s flat out. It gave 222, and 294 when only 300 were offered.

Three things go with it. A tablet that is catching up relays the live stream while the site changes, and asks for no ceiling then, for up to 120 s. A spare opens at the rate that it was receiving.

Each row changes one thing in the first prototype, which also replaced lost links at once. These are single runs of the seeds that I tuned on.

| 200 tablets on 2 km | p95 on seeds 1, 2, 3 | catching up |
| --- | --- | --- |
| Before | 15.4 s on seed 1 | 73 s |
| The prototype | 2.6, 2.2, 2.5 s | 93 to 105 s |
| Lost links are replaced as before | 10.4, 4.4, 5.1 s | 94 to 116 s |
| Returning tablets relay only when asked | 8.8, 8.4, 7.8 s | 54 to 84 s |
| The plan stays at the estimate of the cut through a dip (kept, as it was so before) | 3.1, 2.2, 3.2 s | 94 to 99 s |
| Links plan for 1.3 times the stream | 7.7, 1.9, 2.6 s | 103 to 112 s |
| The share falls half as fast (the product is between the two) | 2.6, 2.9, 3.0 s | 95 to 100 s |
| The share starts at 1.5 | 11.2, 2.2, 2.9 s | 86 to 107 s |
| No window: 1,100 a second, under the ceilings | 29.7, 2.8, 3.7 s | 96 to 107 s |

So relaying costs returning tablets about half a minute. And I was wrong to think that admitting more can only help. In the last row the post held little back, and some tablet was half a minute behind. I did not trace that.

A later build gave 2.2 s with 450 tablets on 10 km, and 8.8 s with 600 on 4 km. There a tablet stalled for a second as the shift went off, before any scan had shown a change. The post took that for a full cut of 60 whose tablet had then gone,
and held itself to three times that for 17 s. That limit now starts from the rate that has lasted. I did not run that hour again. On a new seed with 200 tablets, and the new choice of links, p95 is 4.2 s, the worst 6.3 s, and catching up takes 83 s.

## Deep sites

On a levee of 300 hops the round trip is 11 s. The least rank is always that of the far end, whose news is oldest. So the post saw nothing arrive for 11 s and stopped. That pause came back a trip later as a collapse, and so on for good.

- The tablet with the largest standing backlog also tells what it gains. That comes from the first full cut, within seconds. It may raise the estimate only to the first guess, since a narrower cut may lie further out.
- The window allows for what is on the way beyond its first 3 s at the rate being tried, and shuts over a share of the rest only.
- What arrives lowers nothing while no tablet has a backlog.

| flat out | before | after |
| --- | --- | --- |
| The levee: share, and p99 over its floor | 0.35, 8.4 s | 0.93, 2.9 s |
| Links of 4,000 with 100 ms, given the scheduler's wider window too | 0.44 | 0.97 |
| Links of 20,000 with 300 ms, likewise | 0.003 | 0.25 |

Over 6 s, a search also ends 2% under its peak and not 3% over. That took the levee from 0.88 and 3.4 s to 0.92 and 3.1 s, and raising the plan only while no queue stands gave the rest. Its far third still lacks over 5 s of the cut, which breaks `admission`.
I measured the other changes only together. The last site is still climbing after a minute, at 30% a trip.

## A backlog that was short by turns

A kept trial broke with two unrelated changes of timing. Its tablet lacked 42 s of its links' rates, where 45 s is the line. Both rates are noisy, so it asked for a ceiling of 3 packets/s and for none by turns, until it was too late.
A backlog that has been judged short now stays so within 15%.

## Two rules that misfired

| what went wrong | mend | before | after |
| --- | --- | --- | --- |
| The rule that raises a low plan took the queues that a search leaves for spare room. It planned 236 on a cut of 198. | It waits 16 s after a search, where the peak is under 0.55 of the bound. | 0.78 to 0.84 of the cut, on 8 seeds | 0.91 to 0.94 |
| A tablet whose cable had collapsed answered ever later, and the room for a backlog grew with that trip. | On a LAN, just after a change, a longer trip counts only slowly. | 12,463 behind | 4,622 to 5,770, on 4 seeds |

The window still widens with the trip, so the second does not cover a collapse that no scan shows.

## What failed

None of these moved uneven days enough to be worth a rule. They are 30 days of storms, photos and shifts, on one seed. [One patch](lost/plans-for-uneven-days.patch) has their switches.

| change | late: median, p90 |
| --- | --- |
| None | 1.36, 8.0 s |
| The plan leaps with the load, links are less patient just then, and numbering runs further ahead of acceptance | 1.37, 6.6 s |
| The first window allows for twice the narrowest link | 1.26, 6.6 s |
| Links plan for 25% more than a load that fits | 1.36, 6.6 s |
| Links have 0.3 of their patience unless offers wait | 1.31, 6.6 s |

A thin stream on far radios is 1.7 to 2.3 s late with nothing for the governor to hold back, so I expect no governor to bring the median to 1 s.

## What is left

The search, the leap, the ceilings and the trickle all remain. Each answers a family of sites that I did not draw again.
