# Where the last points of the cut go

## The problem

The goal is 98% of the cut in the worst tablet's worst 20 s. Flat out, drawn sites get a median of 0.955. A pace set by hand had gained under
a point, so I looked in the scheduler. I did not reach 0.97. This entry says why, and what did improve.

## The ceiling

In any window a reader gets what the post admitted, less the rise in its own delay. So 0.2 s more delay costs one point of 20 s.

I recorded when each node's rank, decoded prefix and delivered prefix passed each packet, on 40 sites flat out.

| stage | mean share | points lost |
| --- | --- | --- |
| The post's average | 0.978 | 2.2 |
| The post's worst 20 s | 0.973 | 0.5 |
| The worst tablet's rank | 0.970 | 0.3 |
| The ends of its blocks, joined by straight lines | 0.955 | 1.5 |
| What it has decoded | 0.949 | 0.5 |
| What its reader gets | 0.953 | −0.4, since waiting for the mark hides some lumps |

Rank arrives smoothly. The lumps are in each block's last two or three symbols, which wait for a lost frame or a repair.

| a fixed pace, as shares of the cut | from admitted to delivered |
| --- | --- |
| Admit 0.97, plan 0.985 | 1.9 points |
| The same with no loss | 1.6 |
| Admit 0.93, plan 0.94, with no loss | 1.2 |

So even with no loss and 6% to spare, 1.2 points go. At the median cut of 280 a block lasts 0.23 s, which is 1.1 points by itself. A median of 0.97
would need the post to average 0.99 of the cut, and at that load the lumps grow to three points. With blocks of 64, about 0.96 is the ceiling for
these radios. Sites with 2 ms links get 0.97 to 0.99.

## What I tried

On 120 sites flat out, each alone. A mean moves by about 0.002 with any change at all.

| change | kept | mean share | geometric mean p99 | also |
| --- | --- | --- | --- | --- |
| None | 120 | 0.954 | 1.97 s | |
| Ask after half a round trip when three symbols or fewer are missing | 118 | 0.952 | 1.86 s | Two loops stuck at one side's rate |
| Ask after 0.8 round trips, and not 1.25 | 119 | 0.953 | 1.91 s | |
| Repairs wait a quarter as long | 120 | 0.953 | 1.88 s | On other seeds a loop stuck at 0.56 |
| Send each block's last symbol twice on links with room | 120 | 0.953 | 1.93 s | 1% more frames |
| Let links waste a third of their symbols, and not a fifth | 120 | 0.954 | 1.96 s | 1% more frames |
| Without running ahead | 117 | 0.948 | 2.09 s | It stays |
| Without doubling the last symbol on lossy links | 119 | 0.953 | 1.97 s | It stays, for lossy chains |

Every way of repairing sooner buys about 5% of delay, and risks the trap in which a loop's near side repairs what its far side should bring. I took
one of them, halving the wait and dropping its term for the size of the gap, after several hundred good runs. Fresh seeds then showed a ring at 0.48 after a
leap in load, and 76 of 80 loops kept against 78. I put the old rule back.

I did not build a buffer that releases updates evenly. It would lift the figure to the rank's 0.97 by making every reader wait as long as the
unluckiest block.

## Learning more slowly on long, fast links

`shortcut` at 80 ms a hop broke `delay`. A trace of one block showed a tablet that was sent 45 useless symbols next to one that was 23 short. A link
took a full learning step for each symbol, with 120 in flight. That is a loop gain of five, so usefulness swung between its limits.

Now one round trip's symbols add up to a limited number of steps. With the earlier governor, a limit of 20 took four such sites from 1 kept to 4,
and their median p99 from 6.3 to 3.8 s. Today's governor keeps them by itself, so the gain is smaller.

| limit | six shortcuts: mean share, median p99 | 24 sites of rings in a row: mean share |
| --- | --- | --- |
| None | 0.887, 3.56 s | 0.922 |
| 32 (taken) | 0.902, 3.17 s | 0.922 |
| 20 | 0.891, 2.99 s | 0.912 |

Three of those 24 sites break `rate` whatever the limit, and did so before this work. Their p99 is near 4 s where others have 2 s. I did not trace why.

## Rules that went

| without | with it | without it |
| --- | --- | --- |
| Rounding up a link's credit when gains pause for 50 ms | 0.955 flat out; 1.04 s on slow sites | 0.956; 1.04 s |
| A least usefulness while the post holds back | 0.954 | 0.954 |
| Rounding up the credit at a block's end | 0.955; 1.11 s | 0.953; 1.09 s |
| Cancelling a symbol that the peer has just sent the other way | 0.955 and 0.952 on two sets of sites | 0.954 and 0.953 |

[Nacks](missing-rows.md) do the work of the first three. Taking away the cap on what one source supplies kept only 113 of 120, so that stays.

## Long rings

On a ring of 40 packets a second with 20% loss, the cut is 64, and `rate` needs the post to admit about 0.89 of it.

- Every link is then 89% full. A queue with random loss at that load holds a symbol for 3.5 frame times, or 88 ms. With latency and the wait for
  word of a loss, a hop takes about 125 ms. I measured 113 to 150.
- The post's neighbours are its witnesses. Each gets half of a block from the post, and the other half after a whole lap. Serving them first
  is impossible: the post's two links are the cut, so neither has room for more than half.
- A block's first packet waits 1.1 s for its last.
- The mark then travels half a lap, at 55 to 75 ms a hop.

For *n* tablets that is about 1.1 + 0.16 *n* seconds, which passes 5 s at 24. This bounds the present design, and not every design.

| at a fixed 0.89 of the cut | p99 with 22 tablets | 27 | 33 |
| --- | --- | --- | --- |
| Plan for 0.95 | 5.95 s | 7.15 s | 7.96 s |
| And witnesses up to 20 hops away | 5.27 s | 7.26 s | 7.71 s |
| Plan for 0.98 | 5.17 s | 6.66 s | 7.33 s |
| And a symbol past its quota waits for idle time unless it was asked for | 4.84 s | 6.06 s | 6.83 s |

Far witnesses have the block half a lap sooner, but their receipts must travel half a lap back, nearly as slowly as data. That gain was not worth
signed receipts from every tablet. In all four rows, large gaps were served only in idle time, which gains up to 0.8 s. But that broke four more
of 40 uneven days, since a burst needs the near side. So the post
asks for more patience only where a lap is long.

A lower plan is slower, which I had not expected. It raises every quota, and the surplus fills links that had a little idle time.

`levee-800` is like a ring's data path, with a floor of 2.9 s. It keeps every promise when the post admits 0.89 of the cut and plans for 0.98: the
share is 0.879 and p99 is 4.93 s. So there the governor can buy delay with rate, but only just.

## Leaps in load

With the cut given to the post, uneven days were a median of 1.15 s late, about one trip across the site. So links follow a leap quickly.
Forgetting what they had learnt is what does it: without that, 14 of 20 days kept their promises, against 18.

Starting afresh from a guess made of link rates, in place of from nothing, kept 26 or 23 of 40 leaps against 27. Most of what a leap loses is not
adaptation. Delay rises from that of an idle mesh to that of a full one, 2 to 3 s on far radios, and that is 10 to 15 points of the first window.

## Duplicates on a full river

Under churn, 11% of the symbols on a river's links taught nothing. Nearly all had been earned within quota: a cut of 356 under a pace of 315
has quotas that add up to 72. Requests and repairs made up under a tenth. Telling a sender at once that a block is whole changed nothing
(p99 4.86 against 4.89 s, on five sites). The surplus does harm only when the pace is under a cut that is full, so it is the plan's to cure.

## The hand-written AVX-512

It does nothing for an ARM tablet. Taking in one full mixture and making another costs 2 µs with it and 6 µs with the library alone, which is 0.1% of
a core at 300 a second. But the simulator runs every tablet's mixing on one machine.

| 48 tablets for 40 s, seconds of CPU | with it | without | with short payloads | without |
| --- | --- | --- | --- | --- |
| `even` | 8.9 | 11.1 | 4.1 | 4.8 |
| `mixed` | 10.5 | 12.2 | 4.9 | 5.0 |
| `river` | 19.1 | 24.0 | 7.3 | 9.7 |
| `tight` | 11.5 | 14.6 | 5.2 | 7.0 |
| `levee` | 15.8 | 22.7 | 7.3 | 9.3 |

Each is the mean of two runs. Without it, simulation takes a quarter longer. That is worth 83 lines, so it stays.
