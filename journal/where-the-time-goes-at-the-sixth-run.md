# Where the time goes at 6,000 real processes: the sixth run

## The question

[The fifth run](where-the-time-goes-at-the-fifth-run.md) carried 53% of its load, since the post slowed for tablets on one starved machine. The governor now slows only for links that are full, and a delivery costs less.
Do 6,000 real processes now carry the hour of [the valley that loses machines](../tools/phases/valley-6000-machines-lost.json)? If not, which rule holds the post back, and for whom?

One machine cannot answer that. It carries 800 processes, and the simulator has no machine that stalls 40 tablets and their radios together.

## The answer

**No. 1adf4db5 accepted 123,497 of 139,500 updates, or 88.5%.** The checker kept `durable`, `prefix` and `eventual`, and found `admission`, `rate` and `delay` broken. `admission` and `delay` were broken for tablets on healthy machines too.

| | aim | the fifth run | this one |
| --- | --- | --- | --- |
| Of the load, accepted | 99% | 53% | **88.5%** |
| Stale at the 95th percentile: the worst tablet that never left | | 103 s | 67.7 s |
| The same, on machines that got three quarters of their time | 10 s | Not counted | **42.5 s**, and 35.4 for the median |
| To deliver all the load, at the pace that it had. The links allow 240.6 s. | | 453 s | 275 s |
| The first acceptance | 4 s | 10.3 s | 8.9 s |
| From the post's death to the next acceptance | | 3.8 s | 3.4 s |
| µs of a core for each delivery | 75 | 144 | 116 for the whole machine, of which nodes took 79 and the box 16 |
| The last returner is current after | | | 314 s |

This is one run, on 150 virtual machines of 7 AMD EPYC cores, and it took 182 core-hours. Such machines can differ twofold in speed, and their network uses their cores. The median one had 6% of its time stolen, against 14% in the fifth run, and nine had over a quarter.
**So the machines were better, and the two runs do not measure the changes alone.** No machine really lost power, and this hour was not simulated on this build. [The first table](where-the-time-goes.md) has the method.

The machines were about half idle. Healthy tablets were stale because updates waited at the post: a typical one took about a second on the way, and waited up to 32.

## What held the post back

These are from the post's own status, once a second. *Short* is what was offered in those seconds, less what was accepted.

| when | rule | seconds | short | for whom |
| --- | --- | --- | --- | --- |
| 180 to 210 s | A ceiling, mostly of 15 to 22 a second | 19 | 8,700 | Returners on box 105, which then had over half of its time stolen |
| 70 to 105 s | The rule for a site that keeps changing, at 440 to 690 | 32 | 6,600 | Another tablet each second, mostly on healthy machines |
| 0 to 9 s | The first poll | 9 | 4,000 | |
| 141 to 150 s | The window, at 1 a second | 6 | 3,500 | Tablet 5437, on starved box 129 |
| 150 to 180 s | Ceilings of about 470 | 15 | 2,500 | Tablets on machines that were not starved |
| 150 to 154 s | The takeover | 4 | 2,200 | |
| 20 to 50 s | Ceilings of about 180 | 7 | 1,300 | Tablets on starved boxes 48 and 68 |

In between, the post made up some of that, at 630 to 790 a second.

**Starved tablets still stop the post, for 25 s where it was 69.** Those on box 105 were about 20,000 packets behind. One took in exactly 400 frames a second over its only link. Others had one or two links to healthy machines, and the rest to tablets that were starved with them.
None was named as falling behind in the seconds in which it held the post. So their few links probably passed for full, and [the evidence](evidence-to-slow-the-post.md) that the rule asks for is too easy to give.

`admission` broke after 215 s for 3,295 tablets, of which only about 240 were on starved machines. The checker's cut was then 263, probably by some starved tablet's own links, while the post admitted about 700. Healthy tablets lagged by more than 5 s of that narrow cut.
`rate` broke for tablets that were catching up, nearly all on starved machines. `status` named 204 tablets on those machines at some time, and 195 elsewhere.

## Seconds after a phase's end until tablets had its last update

| phase | tablets | accepted | half | 90% | last | tail | limit | last that never left |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0-20 s: 450 a second | 4498 | 100% | 8.3 | 10.6 | 17.7 | 7.1 | 0.6 | 17.7 |
| 20-60 s: crash of 1500 | 4498 | 100% | 1.8 | 4.4 | 22.8 | 18.4 | 0.6 | 22.8 |
| 60-70 s: 600 a second, restart of 1500 | 5998 | 100% | 7.3 | 18.6 | 140.7 | 122.1 | 5.3 | 23.5 |
| 70-90 s: churn | 5998 | 100% | 7.8 | 11.3 | 165.9 | 154.6 | 0.6 | 31.5 |
| 90-99 s: 900 a second | 5398 | 100% | 13.4 | 15.8 | 166.7 | 151.0 | 0.6 | 34.5 |
| 99-105 s: power_loss of 600 | 5398 | 100% | 15.5 | 17.9 | 160.9 | 143.1 | 0.6 | 39.9 |
| 105-130 s: 600 a second | 5398 | 100% | 10.3 | 12.8 | 144.1 | 131.4 | 0.6 | 62.0 |
| 130-131 s: end of churn | 5398 | 100% | 10.0 | 12.5 | 143.1 | 130.6 | 0.6 | 61.1 |
| 131-150 s: restart of 600 | 5998 | 100% | 21.8 | 22.9 | 134.5 | 111.6 | 1.7 | 42.8 |
| 150-240 s: power_loss of the post | 5998 | 70% | never | never | never | never | 0.6 | never |

## Single updates at tablets that never left

Each cell has the typical one and the slowest 1%, in seconds.

| phase | offer to delivery | waiting for the post | on the way |
| --- | --- | --- | --- |
| 0-20 s: 450 a second | 9.78, 13.03 | 8.81, 9.51 | 0.85, 4.69 |
| 20-60 s: crash of 1500 | 5.95, 10.26 | 3.76, 7.66 | 1.01, 5.61 |
| 60-70 s: 600 a second, restart of 1500 | 1.93, 8.35 | 0.94, 1.31 | 0.97, 7.63 |
| 70-90 s: churn | 6.94, 10.54 | 3.90, 6.17 | 1.06, 9.03 |
| 90-99 s: 900 a second | 10.86, 15.80 | 7.00, 10.85 | 2.88, 7.33 |
| 99-105 s: power_loss of 600 | 14.11, 17.97 | 12.39, 13.71 | 1.36, 5.10 |
| 105-130 s: 600 a second | 13.65, 18.39 | 11.65, 13.83 | 1.54, 6.91 |
| 130-131 s: end of churn | 9.66, 16.75 | 8.14, 8.23 | 1.55, 8.69 |
| 131-150 s: restart of 600 | 17.98, 22.83 | 16.19, 20.79 | 1.56, 7.19 |
| 150-240 s: power_loss of the post | 33.37, 37.46 | 31.94, 34.87 | 1.06, 4.10 |

## How the time was spent

| phase | a link is sending | a tablet is computing | cores: nodes | radio and readers | other | waiting for the disk | stolen | idle | disk is busy | overloaded |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0-20 s: 450 a second | 26% | 2.6% | 16% | 3% | 5% | 0% | 7% | 69% | 5% | 2% |
| 20-60 s: crash of 1500 | 47% | 4.3% | 18% | 4% | 6% | 0% | 9% | 62% | 6% | 4% |
| 60-70 s: 600 a second, restart of 1500 | 56% | 5.1% | 28% | 5% | 9% | 1% | 8% | 50% | 9% | 9% |
| 70-90 s: churn | 52% | 5.2% | 30% | 5% | 7% | 1% | 7% | 50% | 11% | 5% |
| 90-99 s: 900 a second | 60% | 5.3% | 30% | 6% | 7% | 1% | 10% | 46% | 9% | 5% |
| 99-105 s: power_loss of 600 | 52% | 4.8% | 25% | 5% | 6% | 1% | 9% | 55% | 9% | 2% |
| 105-130 s: 600 a second | 59% | 4.9% | 25% | 5% | 6% | 0% | 7% | 57% | 7% | 2% |
| 130-131 s: end of churn | 69% | 5.4% | 28% | 6% | 6% | 1% | 5% | 55% | 7% | 3% |
| 131-150 s: restart of 600 | 54% | 4.6% | 26% | 5% | 7% | 1% | 8% | 53% | 8% | 6% |
| 150-240 s: power_loss of the post | 44% | 4.0% | 22% | 5% | 6% | 0% | 9% | 57% | 8% | 5% |

## Why the last were last

Each cell has the first 90% of the tablets, and then the last 10%. After the returns the last were mostly returners, on machines that were overloaded three or four times as often. At other times they were the far end.

| phase | had been off | km from the post | links could bring | frames that came | box overloaded |
| --- | --- | --- | --- | --- | --- |
| 0-20 s: 450 a second | 0% / 0% | 8 / 38 | 1387 / 1353 | 354 / 301 | 2% / 7% |
| 20-60 s: crash of 1500 | 0% / 0% | 8 / 38 | 1496 / 1435 | 696 / 669 | 4% / 9% |
| 60-70 s: 600 a second, restart of 1500 | 17% / 99% | 14 / 23 | 1478 / 1322 | 826 / 1043 | 7% / 28% |
| 70-90 s: churn | 20% / 74% | 14 / 24 | 1459 / 1374 | 740 / 952 | 4% / 16% |
| 90-99 s: 900 a second | 23% / 36% | 14 / 38 | 1458 / 1371 | 861 / 840 | 4% / 8% |
| 99-105 s: power_loss of 600 | 24% / 34% | 14 / 38 | 1449 / 1311 | 737 / 661 | 2% / 6% |
| 105-130 s: 600 a second | 24% / 31% | 15 / 38 | 1451 / 1315 | 837 / 830 | 1% / 10% |
| 130-131 s: end of churn | 24% / 31% | 15 / 38 | 1480 / 1283 | 1006 / 792 | 2% / 15% |
| 131-150 s: restart of 600 | 30% / 50% | 14 / 38 | 1483 / 1386 | 789 / 875 | 5% / 20% |
| 150-240 s: power_loss of the post | 32% / 36% | 14 / 38 | 1491 / 1402 | 641 / 630 | 4% / 12% |

## What stands in the way

1. A starved tablet with few links can still nearly stop the post.
2. In churn the post admits less than the load. The checker's mean cut was then 143, which is the worst tablet's, so this run does not show how much the healthy ones could have had.
3. The first 9 s, whose pile was not cleared until about 60 s. [Why that wait stays](riding-a-vast-site.md#why-the-start-is-not-quicker).
