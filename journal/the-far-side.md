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
