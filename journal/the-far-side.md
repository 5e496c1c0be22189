# The far side of a loop

## The problem

Flat out, the median site got 0.958 of its cut, and the worst ones far less: 0.80 on slow lossy rings, and 0.85 on rings in a row and on rings with chords.
I traced every symbol on those sites, by link and by the reason that it was sent.

Shares are of the cut, in the worst tablet's worst 20 s. The *hard sites* are two overlapping lists of 24, chosen for doing badly, and I tuned on them. Their mean moves by about 0.003 with any
change at all. A fault that strikes one site in ten does not show in it, and I deleted two rules on such evidence that I then had to bring back.

## Where the points go

| | a lossy ring of 26, cut 64 | rings in a row | a ring with chords | a levee of 800 |
| --- | --- | --- | --- | --- |
| Share before | 0.80 | 0.85 to 0.89 | 0.85 | 0.88 |
| The post's average | 0.87 | 0.96 to 0.97 | 0.89 | |
| With the pace fixed at 0.95 | 0.80, at 9.6 s | 0.93 | 0.90 | |
| Frames that taught nothing | 1% | 4 to 6% | 2% | 1% |
| What lost most | Queues from random loss, and reading 64 packets at once, which is five points | Stalls of 2 s | A shortfall of 2 to 8% at any pace, so the governor kept lowering it | 26 ms a hop, where a frame needs 15 |

Frames without data took only time that data had left idle, and the links of these cuts were 97 to 100% busy. Giving the links their true loss in place of their measure of it moved the mean from 0.927 to 0.929.

Three of the four come down to one thing. A link must cover its node's *last* gains of a block, and those may come a lap after the first. Whatever spends the quota sooner
leaves the block short, even where the cut has a third to spare. There were four such things.

## Four ways to spend a quota too soon

**Requests.** A node that had one half of a block asked for the rest. A link served that at once if it was within its quota, and then had little left for the half that came a lap later.
Patience at the sender did not apply, and no time fits every lap. But links serve blocks in order, so a node can see that the far side is still working through older ones, and not ask.

| on 20 sites of loops, lassos and three ways | kept | mean | worst | p99 |
| --- | --- | --- | --- | --- |
| Asking when a block stands still | 19 | 0.929 | 0.79 | 2.09 s |
| And older blocks have stopped flowing | 20 | 0.954 | 0.91 | 1.85 s |

My first version counted any symbol that the node had not asked for. After a search had overshot, repairs that others had asked for then kept it from asking, and blocks were mended one at a time.
With a wait of three round trips for any gap over 4, two far sites fell to 0.82 and 0.88. Exempting a block once it had been asked for cured one of them. A bit in each symbol, set if a request caused it, cured both.
With that bit the wait could go from two round trips to four, which took p99 on 16 loops from 2.49 to 2.30 s. Applying the rule to small gaps too cost 0.7 points.

**Running ahead.** An idle link could send three times what it had earned, and so finish its quota before the post had made the block's last packets.

| 20 tight sites, lakes and chords, at a fixed 0.97 | mean | worst | median delay |
| --- | --- | --- | --- |
| Three times, at any moment | 0.944 | 0.90 | 1.40 s |
| Only once the next block has begun | 0.949 | 0.92 | 1.46 s |
| 1.4 times | 0.948 | 0.92 | 1.52 s |
| Both | 0.950 | 0.93 | 1.57 s |

With the governor, the gate and a factor of 1.5 were worth 1.7 points on the hard sites. I took a factor of 2, which has the same share and up to a sixth less delay on tight sites. Never running ahead left one at 0.63.

**Passing on one for one.** A link did that even with 10% more gains than quota, and so never covered the last tenth. At 4%, two rings with chords went from 0.90 and 0.95 to 0.98 and 0.96.
At 1.5%, error in the rates made lossy rings thin, and the mean fell by 0.6 points. A sole supplier keeps 10%, since its peer could otherwise not read a growing block.

**Lanes first.** Gains from a link 1.2 times faster got only the quota that the others left. The two worst loops that remained had rings whose rates were 1.198 and 1.21 times the next ring's. Error in the
rates set a node's two equal suppliers on different sides of that line, and the early one took the whole quota. Now a supplier is also compared with the slowest supplier. Those sites went from 0.75 and 0.80
to 0.94 and 0.96, the first partly through the changes around this one. A line at 2 gained 0.001 more than one at 1.2, and I took 1.5.

## Dealing

On a ring the cut's two links both start at the post, so they can agree. The post now gives each its part of the packets plain, and the ring passes them on plain. A packet's number with its bits
reversed says which link it falls to, so there is no state, and any run of packets is split evenly.

| | mixtures | dealt |
| --- | --- | --- |
| Lossy ring of 26, cut 64 | 0.848, 5.57 s | 0.846, 4.81 s |
| Lossy ring of 30, cut 64 | 0.802, 6.17 s | 0.832, 5.47 s |
| Lossy ring of 33, cut 160 | 0.900, 4.06 s | 0.926, 3.70 s |
| Slow ring of 28, cut 76 | 0.884, 5.08 s | 0.908, 4.28 s |
| Far ring of 10, cut 196 | 0.947, 3.57 s | 0.970, 2.97 s |

With three links that have room to spare, some two would overlap needlessly. And no other node can know that it is the only way in. So only a post with two links deals.

I had reasoned that two plain parts are as good as mixtures for any cut further out. On 16 other sites, mostly with such a cut, dealing took the mean from 0.941 to 0.929. I did not trace why. The post now
deals only if no tablet's links bring less than its own two carry, which gave 0.939 and left the rings as they were.

At first every plain gain that earned a whole symbol went on plain. That broke two tests: a link just short of the whole stream dropped each block's last packets, and a hole behind a full link was never filled. Now
only a packet that came plain by a narrow link stays plain.

## The shortfall is counted by the receiver

A pause in the far side's symbols made the near side repair a few, and each counted as a shortfall. That was about 1% at any pace, and the governor aims for 0.6%. The receiver now forgets a block's
repairs when a symbol comes that no request caused. The mean rose from 0.928 to 0.935 on 16 loops, and from 0.926 to 0.929 on the hard sites.

## Frames in the gaps

A levee's links were 95% full of data and 98% busy. Reports and marks took the short gaps, and the next symbol waited behind each. That is a queue whose server takes vacations, and it costs up to half a frame at every hop.
Now a frame without data waits three frames' time after data, on links that the stream fills.

| | before | after |
| --- | --- | --- |
| Median delay on a levee of 160, at a fixed 0.93 | 1.23 s | 1.01 s |
| Slow ring of 28 | 0.905, 4.42 s | 0.917 to 0.932, 4.12 to 4.18 s |
| Frames a delivery, on eight lossy or slow sites | 1.34 | 1.29 to 1.30 |

The ranges are for waits of 2 and 3.5 frames. In one run `levee-800` then settled at 0.917 of its cut with a delay of 4.2 s, where the best fixed pace had given 0.879 and 4.93 s. But the search had
left 3.5 s queued, which took until 100 s to clear, so it still broke `delay` and `admission`.

## What lost

| change | result |
| --- | --- |
| A link with a standing queue gives up some quota | It lifted one ring with chords from 0.87 to 0.97, and I had written it up. Once the 10% above was found, it was worth 0.001. The queue had been a symptom. |
| Take the recent repairs out of the quota | 0.925 fell to 0.919 for half of them, and to 0.894 for all. On a true cut it feeds itself. |
| Wait at least 0.08 to 0.2 s before any request | From +0.002 to −0.009 |
| Repairs from another link do not cancel a request | −0.003 |
| Plain packets are on time up to two past a quota | +0.003, and nothing on the rings that it was for |
| No nacks while the post holds back | 0.01 s on a levee of 160 |

## Rules that went, and rules that stayed

| without | with it | without it | |
| --- | --- | --- | --- |
| Doubling a block's last symbol, on eight strings with 20 or 30% loss | 0.956, 1.75 s | 0.959, 1.72 s | Deleted |
| Moving half of a request to an idle link, on 16 returns after 25 s away | Current in 16.4 s | 16.3 s | Replaced: see below |
| Running ahead only on links that also bring data | 0.931 | 0.934, with patience capped too | Deleted, and put back: see below |
| Carrying each quota's rounding into the next block | 0.928 | 0.929 | The index gives the rounding |
| Slower learning on long links, on 12 far sites | 0.948 | 0.937 | Stays |
| The rest of a quota falls due when the block is whole | 0.929 | 0.915 | Stays |
| Patience for an overrun | 0.929 | 0.919 | Stays |

Fresh seeds then showed far rings in a row at 0.86 and 0.89. Links out of a joint, which bring nothing back, were running ahead on the first half of each block. With the condition back, 18 loops, zigzags and others went from
0.923 to 0.950, and their p99 from 2.81 to 2.34 s. Several figures above were taken without it, so the rules that they credit may be worth less now.

The 16 returns had no tablet that relays while it catches up, and a long test of one failed once I had deleted that rule. Such a tablet now counts a link's rate as less by twice what it brings of the live stream, when it
shares out requests. Over six seeds, the tablet beyond it got 3,000 to 3,400 updates in each 10 s, against 3,000 to 3,200 with the old rule. Taking off the live stream only once gave as little as 1,840.

## All together

These are 120 sites of ten shapes, flat out, that I did not tune on. I had run them once before, without the condition on running ahead. The governor and the ledger changed between the two columns too.

| | before | after |
| --- | --- | --- |
| Share: worst, median, mean | 0.868, 0.958, 0.955 | 0.895, 0.960, 0.957 |
| The worst of the 12 rings in a row | 0.868, 3.46 s | 0.938, 2.50 s |
| The worst of the 12 rings | 0.920, 4.37 s | 0.927, 3.61 s |
| p99: median, worst | 2.03 s, 4.37 s | 2.04 s, 4.30 s |
| Frames a delivery | 1.222 | 1.215 |
| 40 uneven days: kept, median lateness | 39, 1.44 s | 39, 1.48 s |

So the worst sites gained, and the usual one hardly moved. The goal of 0.98 is as far off as it was on lossy and far radios.

## What is left

- **Slow lossy rings are near their roofline.** At 0.88 of the cut, random loss holds a symbol for 3.1 frames at each hop, which is 78 ms. Latency and the wait for word of a loss make that about 125 ms, and I measured
  130. The post's neighbours are its witnesses and are a whole lap away, and the mark then needs 0.6 s. Six such rings of 26 to 30 tablets now get 0.82 to 0.85, with a p99 of 4.7 to 5.2 s. Letting the governor allow more delay gave 0.85 to 0.87 and 4.9 to 5.4 s, and none kept both promises either way.
- **The governor costs about 1.5 points on the hard sites.** Admitting a fixed 0.975 and planning for 0.99 gave 0.942, where the governor gave 0.927 at the same delay. On lossy sites it slows for queues that come of loss and never clear.
- **Far radios lose three or four points to lumps.** One lost or missing symbol moves a block by two round trips or more, which is 0.4 s.

## Later figures

These stood on the performance page until it was measured afresh.

### The worst cases

*Figures from builds between cc24e33 and ef6e4906, unless a row names another.*

These are single simulated runs of each site. The scripts that draw the small sites and the valleys are not in this repository.

| site | result | method |
| --- | --- | --- |
| 120 small sites with steady links, flat out | The median share is 0.959, and the worst 0.836. All but one keep every promise. | Drawn shapes and radios, on seeds 61101 to 61103 |
| 60 small sites whose links fade or jitter | The worst share is **0.32**. Only 41 keep every promise. | Drawn shapes and radios |
| 16 nodes on links of 20,000 packets/s with 300 ms of latency, flat out | The share is **0.29**. | [Its script](../test/open/links/fast-far-links-miss-their-rate.py) |
| 6,000 tablets in a valley of 40 km at 600 packets/s, through 240 s with churn, a blackout and a dead post | Staleness is **6.4 s** at the 95th percentile, and 11.5 s at worst. Returning tablets catch up within 63 s. Where the blackout takes whole slices of the valley, it is **15.3 s**, and they take 77 s. | [One run each](where-the-time-goes-when-machines-fail.md), just before 6f078a62 and on 7a74cb6a |
| A valley of 200, of which a quarter return after 65 s | The others are 0.3 s stale at the 95th percentile. The last to return is current in 46 to 65 s. | [Ten seeds](mass-returns.md), just before 6f078a62 |
| A bad hour for a valley of 80, with two cells of 24 | Staleness is **6.0 s** at the 95th percentile, and 8.1 s at worst. | [Its script](../test/open/links/valley-with-cells-is-stale.py), on 55bed378 |
| A levee of 300 hops | The share is 0.929. The p99 is 7.3 s, over a floor of 4.3 s. | [A deep site under churn](a-deep-site-under-churn.md) |
| An idle grid of 6,000 tablets with 5% loss, of which 30 die | A death shows at the post in **65 to 145 s**. On a line of 101 it takes 7 to 11 s. | [The age of news](the-age-of-news.md) |

A tablet's *staleness* is the age of the oldest update that it lacks. Tablets that were away are left out. In the valley of 6,000, updates wait longest while the post starts.

### Any site

Each seed draws one small site of each [shape, on each radio](../docs/laboratory/layouts.md), and runs it for two minutes.
An *uneven* run lasts four. Its load comes in storms, shifts, photos, a drumbeat or a tide, and averages under 70% of the cut. Most also have fading radios,
a passing boat, links that dip or tablets that reboot. A p99 of "never" means that over 1% of the updates were still waiting at the post when the run ended.

*Figures of commit 9aac14f5.*

| load | kept every promise | share: worst, median, best | p99: median, worst | frames per delivery: median, worst |
| --- | --- | --- | --- | --- |
| flat out | 166 of 168 | 0.810, 0.957, 0.993 | 2.06 s, 5.48 s | 1.16, 1.96 |
| 80% of the cut | 167 of 168 | 0.934, 0.980, 0.996 | 1.27 s, 5.30 s | 1.19, 2.07 |
| uneven | 163 of 168 | 0.488, 1.000, 1.000 | 2.07 s, never | 1.33, 3.10 |

The worst share and p99 of each shape on each radio, flat out:

| shape | `near` | `slow` | `far` | `lossy` |
| --- | --- | --- | --- | --- |
| `ring` | 0.955, 2.88 s | 0.932, 4.12 s | 0.949, 3.52 s | 0.810, 5.48 s |
| `three-ways` | 0.940, 1.90 s | 0.938, 2.32 s | 0.936, 2.76 s | 0.920, 3.00 s |
| `loops` | 0.977, 1.26 s | 0.951, 1.92 s | 0.949, 2.73 s | 0.935, 2.24 s |
| `lake` | 0.967, 1.77 s | 0.940, 3.19 s | 0.923, 4.31 s | 0.888, 3.66 s |
| `levee` | 0.959, 1.25 s | 0.947, 2.19 s | 0.938, 3.04 s | 0.925, 2.49 s |
| `patchy` | 0.983, 1.09 s | 0.952, 2.19 s | 0.946, 2.90 s | 0.943, 1.73 s |
| `bridges` | 0.978, 1.14 s | 0.954, 1.95 s | 0.925, 3.63 s | 0.955, 1.71 s |
| `tight` | 0.969, 1.38 s | 0.965, 2.21 s | 0.936, 3.68 s | 0.946, 2.25 s |
| `mixed` | 0.976, 1.07 s | 0.965, 1.29 s | 0.939, 2.79 s | 0.959, 1.92 s |
| `chain` | 0.989, 0.77 s | 0.983, 1.33 s | 0.957, 2.35 s | 0.980, 1.85 s |
| `lasso` | 0.972, 1.15 s | 0.951, 2.06 s | 0.957, 2.61 s | 0.914, 2.71 s |
| `lopsided` | 0.965, 1.13 s | 0.940, 2.20 s | 0.951, 2.59 s | 0.945, 1.93 s |
| `zigzag` | 0.953, 1.50 s | 0.950, 2.05 s | 0.929, 2.73 s | 0.937, 2.23 s |
| `chords` | 0.958, 2.05 s | 0.936, 2.60 s | 0.935, 3.62 s | 0.919, 2.67 s |

| site that missed | load | nodes | cut | share | p99 | promises |
| --- | --- | --- | --- | --- | --- | --- |
| ring-lossy-1000 | flat out | 26 | 64 | 0.824 | 4.94 s | **broken**: rate |
| ring-lossy-1002 | flat out | 30 | 64 | 0.810 | 5.48 s | **broken**: rate, delay |
| ring-lossy-1002 | 80% of the cut | 30 | 64 | 0.961 | 5.30 s | **broken**: delay |
| ring-lossy-1000-tide-fades | uneven | 26 | 64 | 0.488 | never | **broken**: rate, delay |
| bridges-far-1000-tide-reboots | uneven | 38 | 353 | 0.985 | 5.46 s | **broken**: delay |
| chords-lossy-1001-tide-fades | uneven | 32 | 247 | 0.854 | 5.24 s | **broken**: delay |
| ring-lossy-1002-photos-reboots | uneven | 30 | 64 | 0.987 | 5.84 s | **broken**: delay |
| levee-lossy-1002-tide-fades | uneven | 43 | 256 | 0.970 | 5.25 s | **broken**: delay |

### The example scenarios

A share can pass 1. In `cells-48` the cut counts a copy for each tablet, while one group frame serves them all. In `reports-48` the crews' reports add to what is offered.

*Figures of commit 9aac14f5.*

| scenario | nodes | offered | cut | worst rate | share | p99 | frames per delivery | wasted | promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bridges-48 | 48 | flat out | 356 | 349 | 0.978 | 0.91 s | 1.15 | 0.8% | all kept |
| bridges-800 | 800 | flat out | 356 | 346 | 0.969 | 1.50 s | 1.21 | 3.4% | all kept |
| cells-48 | 48 | flat out | 123 | 480 | 3.890 | 2.61 s | 0.75 | 5.9% | all kept |
| churn-48 | 48 | 300 | 581 | 299 | 0.995 | 0.29 s | 1.25 | 11.4% | all kept |
| churn-48, during churn |  |  | 437 | 300 | 0.998 | 1.81 s |  |  |  |
| churn-800 | 800 | 300 | 622 | 298 | 0.993 | 0.51 s | 1.24 | 10.4% | all kept |
| churn-800, during churn |  |  | 402 | 299 | 0.996 | 1.45 s |  |  |  |
| corridor-48 | 48 | 300 | 168 | 163 | 0.974 | 1.23 s | 1.26 | 4.4% | all kept |
| crews-48 | 48 | 300 | 691 | 298 | 0.995 | 0.21 s | 1.25 | 11.8% | all kept |
| even-48 | 48 | 300 | 863 | 298 | 0.995 | 0.26 s | 1.26 | 12.7% | all kept |
| faults-48 | 48 | 300 | 625 | 298 | 0.995 | 0.27 s | 1.21 | 7.7% | all kept |
| levee-48 | 48 | flat out | 317 | 304 | 0.959 | 1.45 s | 1.11 | 0.4% | all kept |
| levee-800 | 800 | flat out | 317 | 294 | 0.929 | 5.36 s | 1.14 | 1.7% | **broken**: delay |
| mixed-48 | 48 | flat out | 334 | 323 | 0.968 | 0.84 s | 1.28 | 13.0% | all kept |
| reports-48 | 48 | 300 | 581 | 299 | 0.997 | 0.31 s | 1.31 | 12.3% | all kept |
| reports-48, during churn |  |  | 437 | 378 | 1.261 | 4.18 s |  |  |  |
| river-48 | 48 | 300 | 411 | 298 | 0.992 | 0.33 s | 1.23 | 10.1% | all kept |
| satellite-6 | 6 | flat out | 400 | 390 | 0.976 | 2.18 s | 1.13 | 0.7% | all kept |
| shelter-48 | 48 | 300 | 672 | 298 | 0.993 | 0.26 s | 1.26 | 12.6% | all kept |
| shortcut-48 | 48 | 300 | 436 | 298 | 0.995 | 0.30 s | 1.15 | 3.1% | all kept |
| spread-48 | 48 | flat out | 625 | 611 | 0.978 | 1.02 s | 1.23 | 9.7% | all kept |
| takeover-48 | 48 | 300 | 625 | 298 | 0.995 | 0.27 s | 1.22 | 8.6% | all kept |
| tight-48 | 48 | flat out | 297 | 291 | 0.980 | 1.49 s | 1.03 | 0.9% | all kept |
| walk-48 | 48 | 300 | 865 | 299 | 0.995 | 0.26 s | 1.28 | 13.6% | all kept |
| walk-48, during churn |  |  | 512 | 298 | 0.993 | 0.88 s |  |  |  |
