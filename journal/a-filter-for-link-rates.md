# A filter for link rates

This replaces the meter of [link-rates.md](link-rates.md) and the train of [air-time-by-the-byte.md](air-time-by-the-byte.md).

## The problem

The scheduler plans each link's quota from its goodput. The old meter read 200 to 490 on a jittery link of 400, and could stick at a fifth of the truth.
Its tests had missed that: they read it once, at the end of a run, over a radio with an endless queue. An ack timed one frame, and three averages took over from each other by thresholds.

The new rig runs both ends over the emulated air with the real encoding, drifting clocks and stalls, and samples the error every 50 ms.

## Options

| option | verdict |
| --- | --- |
| A send time on every frame, and the receiver keeps the least delay | Not built. Two bytes on every frame of data, and the receiver cannot know which frames queued. |
| Fit the rate over a window of frames at each ack | Not built. About 40,000 operations a second for each link, and several windows to see changes. |
| **Acks time every frame, and a Kalman filter follows the queue** | Built. |

The filter has four unknowns: when the last frame is off the air, the delay after that, the air time, and its slope with length. Frames that find the radio idle inform the second and
those that queue the third, each as far as the jitter allows. The fourth replaced the whole tariff module, and the assumption that both directions charge alike.
Its variance also gives the queue to keep, the length of a rest, and when a train is needed.

The first run was already within 1% on settled links. All the work was in starting, changing and odd links.

## What each rule gains

Each row was measured when the rule went in, on 8 to 12 seeds.

| rule | without | with |
| --- | --- | --- |
| After a change, learn the air time only from frames that surely queued, and the base only after that | Out by 75% at 2 s on the best radio; 40 to 400 took 3.5 s, or for ever | 0.3%; 0.2 s |
| Acks ride on every frame while in trouble, repeat three times, and loss counts only once an arrival shows that the radio had room | A tenfold fall, full both ways, took over 5 s, and loss read 70 to 80% | 1 to 1.3 s |
| The queue also covers the jitter | A rise from 200 to 230 under 20 ms of jitter went unseen for 3 s in 9 seeds of 25 | Not seen again in the tests; 6 ms more queue on that radio |
| No more than 26 frames before the first measure | Up to 96 drops in 8 starts at 40 frames a second | None |
| A pause that shortens nothing is no queue | With 600 ms more latency, 61% busy for good | 99.5% |
| A burst's round trip bounds the air time; a cable keeps 20 ms queued; a fast flow's last ack is prompt | Five nodes on loopback: 18,000 updates a second, against 26,000 to 33,000 | 27,000 to 41,000, on a loaded machine |
| Frames that pass through a token bucket teach nothing | 66 to 94% busy behind `tbf`, and up to 400 times out below its rate | 99.9% |
| Losses at the deepest wait yet seen may be drops | A queue of two frames: 50 to 90% of frames dropped, for good | Under 0.3% |

## What failed

- **Smoothing the idle-or-queued choice** with the moments of a cut-off normal works once the air time is known. With a wide prior it gives negative air times the weight of zero, and the filter wandered for seconds.
- **Bounding the first guess by the round trip** helped on loopback. Behind a token bucket the first frame takes no time, so it stuck at 10 ms ± 1 on a link of 97 ms.
- **A bucket's credit as a lower base** is exact on paper. Credit learnt by mistake on a radio fed itself, and queues reached 130 ms. The model now has no credit: it only declines to learn.
- **A faster radio looks like a bucket**, since frames that should queue do not. It differs in that the least delay falls. I got that floor wrong three times: it outlived a fall in rate,
  it was set by a queued frame when the idle one was lost, and it crept down in steps that each passed for noise.
- **A surprise computed before a reset and applied after it** made the covariance negative, and then every figure NaN. The filter now works out its own variance, and a test feeds it wild acks.
- **Slowing down on heavy loss**, for policers and for queues shorter than the jitter. It took a policer from 99.8% of frames dropped to 20%. But a link of 5,000 frames a second with bursts of loss
  then ran half empty, and a second version took one that truly lost half its frames to 0.6%. Sticking low is worse than wasting frames, so I took it out. Those links remain misread.

## Acks

An ack now describes all frames since the last ack that is known to have arrived, as runs. The old bitmap reached 49 frames back, and called older ones lost. On the five radios no frame of a full link
was wrongly called lost, and one in 1,000 at worst on a quiet one.

With a report on every frame, an ack rides on every frame too. Packing its counts into one byte and repeating times only on bare frames took it from 14.7 bytes to 8.

## Marks

Marks were most of the frames without data that the scheduler had not asked for. Frames without data, for each with, at 75% load:

| change | four links of 73 a second | a lossy grid |
| --- | --- | --- |
| Marks hurry to every neighbour | 0.072 | 0.33 |
| Only to those further from the post, and in copies by the loss | 0.041 | 0.35 |

The copies took the p99 of a path with 30% loss from 4.9 s to 4.2 s in one run, but later runs gave 4.3 to 5.6 s, so that gain is not established. Over 40 sites the median p99 went from 1.32 s to 1.27 s.
Marks that went the other way then rode on data, for 15 bytes a frame. Holding them 200 ms, so that newer ones replace them, halved that.
A mark used to wait 12 ms for data to ride on. Data comes in batches 30 ms apart, so that seldom caught any, and dropping the wait cost under 0.01 frames.

## What is still misread

These were found after the meter was built, and were left. Each costs rate and no data. [The design page](../docs/design/frames.md#what-is-misread) has the commonest.

- A lightly loaded link misses a change of rate that moves a frame's air time by less than the jitter, until frames queue. One whose jitter hides its queue may read half its rate until it has been kept busy.
- A short frame is taken to cost a tenth of a full one. Where it costs as much, a crowd's own frames can take half of the channel.
- A token bucket that has never been emptied reads as a cable. On a thin way up that several links share, a bucket of over a second hides the queue while it refills. Acks are then held up now and then, and the fast direction may get half of its rate.
- A shared queue that holds under about 5 ms reads as a lossy cable, like a policer. So at times does a link of 9,000 frames a second or more whose queue is shorter than its jitter. A queue that holds under 10 ms is kept about 95% busy.
- A fall in rate overflows the radio for a round trip, and so may a fast link's first measure.
- A path that often freezes can look shared to a link that sends too little to have two frames held together. That link needs some seconds to speed up.
