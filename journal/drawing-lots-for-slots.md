# Drawing lots for half of the slots

On a working day of 800 tablets, one day in five was still stale at 30 s, and the cause was the first ten seconds. The river carries about 380 packets a second and the
load is 300. So each second that the mesh takes to form costs about four to make up.

[Rare pairs](links-on-a-real-site.md) had cured the river: its four crossings were held within 2.4 s. But the banks took up to 12 s to join up and widen.

## Where the seconds went

We suspected the auction, which is slow on purpose. A node dials one peer at a time, moves once a scan, shows a bid for a second, and rests for 3 s after a swap.

A list of the islands at each half second showed something else. On one site 99% of the slots were full at 3 s, and there were still five islands. Free slots went to the
fastest peers, with up to half as much again at random. A peer had to offer 267 packets/s to have any chance against one of 400, and crews a kilometre apart offer about 200.
So a large crew spent every slot on itself, and each link out of it then had to be won by a bid, two bidders at a time.

## Method

The real `Chooser` ran on the emulated air with a fluid stream (`mesh_test.go`), for the first 12 s of 40 working days of 800 tablets. Figures are mean/worst, in seconds.
*Joined* is the last half second at which any tablet had no path to the post. *Lost* adds up the time without a cut of 330, where half the cut counts half.
Nothing can lose less than about 1.5 s, for two scans and a connection.

| Change, by itself | Joined | Lost |
| --- | --- | --- |
| None | 3.7/7.5 | 4.6/9.1 |
| A bid names its peer without the second's wait | 3.7/7.5 | 4.6/9.1 |
| A rest of 1 s after a swap | 3.7/8.0 | 4.6/9.0 |
| Two dials at the first scan | 3.4/6.0 | 4.5/7.5 |
| Lots for every slot, with chances as the cube of the rate | 1.8/2.5 | 2.4/4.5 |
| The same, as the square | 1.7/2.0 | 2.4/3.5 |
| The same, as the power 1.5 | 1.8/2.5 | 2.4/3.6 |
| Lots for the last two slots, as the power 1.5 | 1.8/2.5 | 2.1/2.7 |
| **Lots for the last two slots, in proportion to the rate** | 1.8/2.0 | 2.1/3.7 |

So our guess was wrong: hurrying the auction gains nothing. It helps to need no auction. A draw in proportion to the rate gives every cut of the site about its share of the links, without
anyone knowing where the cuts are.

Lots for every slot leave some tablets with four slow links. On an even site the cut at 12 s was then 690 to 770, against 570 to 860 with lots for two, and it took about a second longer to reach 300.
The powers 1 and 1.5 could not be told apart, so we took the simpler.

These added nothing once lots were drawn:

| Added | Lost, without and with |
| --- | --- |
| No wait for a bid, or none for a rare pair's | 2.38 and 2.40, or 2.34 |
| A rest of 1 s, or none after filling a free slot | 2.38 and 2.37, or 2.38 |
| Two dials at the first scan | 2.38 and 2.65. The slots are probably gone before a rare pair shows. |
| Better chances for peers that share few neighbours with this node | 2.33 and 2.46 to 2.57, on 25 days |
| Lots only among peers on another island | 2.11 and 2.08, on 25 days; but one site of crews took 8 s to join |

## With real packets

These are the first 34 s of 20 of those days. The figure is the worst tablet's p99 staleness from 30 s on.

| | Before | After |
| --- | --- | --- |
| Days over 1 s | 4 of 20 | 0 of 20 |
| The worst day | 6.5 s | 0.61 s |

Of 20 other days, 19 gave 0.6 s or less. The last gave 1.5 s in one build and 0.6 s in the next. Its river carries only 364, and a gap in one bank stayed narrow until 7 s. So the margin on such a day is thin.

`go run ./tools/linksweep -nodes 120` runs 20 sites. Each cell is before, then after. The rate is the worst tablet's, over the smaller of the bound and the load.

| Radio, load and first seed | Latest attached, s | Mean rate | Least rate | Sites that broke a promise |
| --- | --- | --- | --- | --- |
| Perfect, 300, 7001 | 6, 3 | 1.00, 1.01 | 0.94, 0.98 | 0, 0 |
| No signal, 300, 7001 | 5, 4 | 1.01, 1.03 | 0.98, 0.98 | 0, 0 |
| Noisy, 300, 7001 | 6, 4 | 1.01, 1.01 | 0.87, 0.96 | 1, 0 |
| Noisy, 300, 8001 | 7, 4 | 0.97, 0.97 | 0.41, 0.59 | 1, 1 |
| Perfect, flat out, 7001 | 6, 3 | 0.90, 0.89 | 0.65, 0.66 | 0, 0 |

The cost is some slower links where none were needed. Flat out, the cut of 12 even sites of 120 fell from 1,009 to 966 on average, and that of shelters from 806 to 785. Crews, rivers and
corridors were unchanged. At 300 a second, frames a delivery rose by 1 to 3% on some small sites.

## What this does not cure

**Churn.** Over six minutes of churn on 800 tablets, with the fluid stream and lots for every slot, the held cut fell short of what the river offered by 0.2 s a minute. Halves of a site that had been parted
joined again within 2.5 s. With real packets, seven days of 250 tablets with churn and noise were as stale as before on six, and worse on one: 4.6 s, from 2.7. There a tablet swapped a
crossing for a link on its own bank while another was out of reach, and the pair did not link again for 26 s.

**A healed corridor** still makes 0.1 to 0.4 link changes a node and minute, on any radio. We had blamed noise. In the run that we traced, the changes began when the post slowed for the returning
half and then sent its pile at the full rate of the cut. Tablets beyond a full cut bid, as they should, and none can tell that the pile will soon be gone.

**A lone gateway.** The site that breaks `rate` both before and after has one tablet between the post's crew and 103 others. Its links carried 124 before and 216 after, where 248 is possible.
