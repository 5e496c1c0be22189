# Steering by the queue at a link

## The problem

The post steered by one number, the worst lag. That could not tell three things apart: a full cut, a long mesh, and a backlog that
stands because [quotas hide the room](mixtures-and-quotas.md#the-standing-backlog). `flood-site` sat at 250 packets/s for 60 s with 356
to be had, and missed its p99 (2.36 s for 1 s). A cut that fell from 700 to 40 broke three promises.

I had written that `flood-site`'s lag of 0.7 s came from decoding. It did not. Its lag with room is 0.1 s, and the rest was a queue
at one link, draining at 0.5% of the pace.

## Which signal

I fixed the pace from outside at a share of the cut, and read each candidate. Lag and queue are in packets.

| pace | `tight`, 100 nodes: lag, queue | `bridges`, 180 | `levee`, 200 |
| --- | --- | --- | --- |
| 0.70 | 25, 12 | 35, 15 | 65, 11 |
| 0.85 | 39, 13 | 53, 20 | 80, 10 |
| 0.94 | 45, 11 | 77, 30 | 155, 16 |
| 0.97 | 120, 47 | 87, 25 | 260, 15 |
| 0.99 | 190, 105 | 150, 50 | 400, 18 |
| 1.01 | both grow by 15 a second | by 13 | by 12 |

The *queue* is what a link still owes within its quotas. Its floor does not depend on the mesh's length, it is a tenth as noisy as the lag,
and it appears at the first full cut, which is the nearest to the post. It says nothing about cuts in series until they are overloaded, so
the lag stays as well. The number of late dimensions in a block was as sharp (2 at 0.99, 4 to 8 at 1.01), but a cut of one link has none.

The last row also shows a cliff: 1% over the cut carried 2 to 4% less than 1% under it. [The scheduler](mixtures-and-quotas.md#past-the-cut) had to change too.

## Controllers

Worst 20 s as a share of the cut, or the mean during churn. One seed each, on 48 to 200 nodes.

| controller | `tight` | `bridges` | `levee` | `churn-bridges` |
| --- | --- | --- | --- | --- |
| The lag alone | 0.94 to 0.95 | 0.96 | 0.95 | 0.94 |
| New: hold the queue at 0.15 s, take the capacity from its slope, and climb at a speed that grows until it trips | 0.91 to 0.96 | 0.92 | 0.75 | 0.82 |
| The same, from the intake beyond the longest queue, with a memory of the last trip | 0.92 to 0.96 | 0.94 | 0.80 | 0.32 |
| The old one, on the worse of the two slacks, with the queue's target at 0.5 s | 0.96 to 0.97 | 0.96 | 0.93 | |
| And the lag smoothed over 2 s | 0.96 to 0.97 | 0.96 | 0.61 | |
| And a rise that brings a backlog is taken back, and the pace that failed is approached slowly | 0.95 to 0.97 | 0.96 | 0.96 | 0.93 |
| And twice the gain, once the scheduler could stand an overload | 0.97 | 0.96 | 0.96 | 0.94 |

Both new controllers were perfect where a node's own links are the cut: 0.99, at half the delay. Elsewhere they spiralled down. A link
that spends 1% on repairs carries 1% less than *any* plan, so "it carries less than I planned" is no proof that the plan is too high.

## The rules that stayed

| rule | what it cured |
| --- | --- |
| Links plan for more than is admitted only while there is a queue, and by up to 15% for a long one | `flood-site`: p99 2.36 s to about 0.6 s. With a lag and no queue, a high plan is what causes the lag. |
| The limit falls to nothing as a queue nears 1,600 packets | 700 to 40: from 0.49 with three promises broken to 0.97 with none. 1,600 to 40 still fails, since two seconds of it are 80 s of the new cut. |
| A queue that swings is excused | Under churn some link always has 100 to 200 packets waiting, while the lag is 50. |
| A guess gives way only while the backlog grows, and not within 5 s of a change | At the start, links that were still forming cut the pace to 190 for up to 30 s. |
| Rises are faster where news is quick, and slower on a cut under 128 | A leap from idle to a cut of 610 got 0.81, and now 0.92. On a cut of 40, the pace had doubled before a block's worth of lag showed. |
| The response weakens with the square of a trip over 2.5 s | A strip of 200 cuts swung between 140 and 330, for 0.65. It now holds 0.88. |
| For 30 s after a change, the plan rises 2.5 times as much for a queue | Six seeds of `churn-bridges` at 180 nodes: 0.90 to 0.98 during churn with the gentle plan that suits a still site, and 0.93 to 1.00 with a brisk one. |
| After a collapse, the capacity makes for the laggard's best intake | A leap from idle onto a strip of narrow cuts: two points. |
| The lag's target is capped at 16 blocks, not 10 | At 880 packets/s with 10 ms of jitter, 10 blocks were reached at 0.85 of the cut. |

## Wrong guesses

- I expected a lag target that grows with the trip to cure the long strip. It gave 0.32 there and broke `delay` on 100 cuts, which the
  fixed target keeps. At a fixed 200 packets/s that strip's p99 is 6.0 s, and its floor is 3.1 s, so no pace keeps `delay`.
- Seed 1 of `levee` looked sound while three seeds of four were collapsing. The post remembered the *highest* pace that had failed, so a wild
  start left it nothing to be wary of. Since then I have judged every change on at least three seeds.
- A fix for leaps changed nothing at all, to the digit. The time of the site's last change travelled as an age that stopped at 65 s, so from then on the
  site seemed to change twice a second, and the post forgot every failure. With that mended, `levee` gives 0.97 on four seeds of four.
- I set the stop at 1,600 packets for any pace, and tried it only on radio links. On a LAN that is 30 ms, and five nodes fell from 55,000 updates a second to
  11,000. The stop is now at least a quarter second of the post's links, which gives 53,000 to 60,000 and changes nothing on a radio.
- I lowered the queue's target to 0.3 s for the sake of delay. `tight` needs 0.4 s at 99% of its cut, and lost up to four points.

## What is left

On random sites of 24 to 96 nodes with up to 10% loss, 10 ms of jitter, faults and leaping loads, the first 140 runs had one broken promise. The next 120, after
the changes above, had none, and their worst share was 0.90. The lowest are still leaps of the load, which cost about 2 s of the cut.

One leap still breaks promises: from idle to flat out, in the judged time, on a strip of cuts that the post has never filled. It opens at over 370. Strips of 6, 8, 12 and 16
cuts, of 160, 200, 120 and 240 packets/s, get 0.87, 0.87, 0.67 and 0.82 in that first 20 s, up from 0.72, 0.78, 0.12 and 0.76. The lag of a full strip is 8% of the window by
itself. A lower opening (0.65 of the best link) did no better. Taking the capacity from the queue's whole history did no better either.

A 100-node `shelter` with a cut of 899 (seed 11067) gets 0.77. Its lag sits at 16 blocks, near the window of 20, a link changes, and the throughput falls to 0.8 for 25 s.
Caps of 12, 13 and 14 blocks gave it 0.95, 0.81 and 0.93, so the cap is not the whole cause, and I left it rather than pick by that seed.
