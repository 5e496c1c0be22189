# Setting the post's pace

## The problem

The post must find a cut of anything from 40 to 50,000 packets/s, hold 95% of it in every 20 s, and ride out churn. All that it
hears is 1 to 2 s old.

## What comes back

The worst lag flows from deeper nodes to shallower ones, by hop count. I rejected tagging each value with an origin and an age: a
value would have to live as long as the mesh is wide, so a falling lag would be heard seconds late. Lag is taken against the head as
passed on by neighbours, which takes out the mesh's floor. The laggard's intake comes with it. While a cut is full that intake *is*
the capacity, which spares the controller a slow search.

## Controllers

Worst 20 s as a share of the cut, or the mean during churn, on 180 to 200 nodes. One seed each.

| controller | `bridges` | `levee` | `churn-bridges` | fault |
| --- | --- | --- | --- | --- |
| PI on the lag, and the drain from the lag's slope | 0.95 | 0.94 | 0.83 | It fell to 25 packets/s after the start on `levee`. A post that lost its links restarted from 5/s. |
| The capacity follows the laggard's intake | 0.96 | 0.94 | 0.84 | Slow to climb after a dip |
| And it grows faster the longer the lag stays low | 0.96 | 0.94 | 0.89 | The intake's noise moved the pace by 3% |
| PI near the target, intake only when far over it, and a planned pace apart from the admitted rate | 0.96 | 0.95 | 0.90 | Stayed at 267 for 20 s on `flood-site` while the river had 356 |
| And a laggard that keeps up with the plan raises it | 0.96 | 0.95 to 0.96 | 0.93 | It still could not tell a full cut from a standing backlog |

Returning quickly to the capacity from before a dip changed nothing (0.901 either way), and I took it out. The pace was not slow to
climb. Quotas [hid the room](mixtures-and-quotas.md#the-standing-backlog), so it had no reason to.

## Faults that others' tests found

| what happened | cause | change |
| --- | --- | --- |
| A tablet behind a 40 packets/s link fell 800 behind, again and again (131 of 8,500 campaign seeds) | Any tablet 5 s behind counted as catching up, and stopped steering the post | Only one that was out of touch does |
| 45 packets/s offered to a cut of 40 reached 13 s of delay | The target was a second of the *guessed* capacity, 440 packets | It is a second of the real flow |
| A load that leapt from 100 to flat out on a cut of 158 broke three promises | A guess got the same 3 s of patience as a capacity that had been carried | A guess gives way in 0.7 s: 0.74 became 0.93 |
| The same leap on `tight` got 0.78 | It opened at one link's rate, a quarter of the cut | It opens at no less than 300, if its links add up to that: 0.93 |

## What came next

The lag alone left two misses: a slow climb after churn on `flood-site`, and a cut that falls from 700 to 40. Treating 6 s under the target as
room halved the first, but `levee` then overshot every 35 s (0.90, p99 4.1 s). The cure for both was a second signal, [the queue at a link](queues-at-links.md).
