# Riding a vast site

## The problem

The main job is a valley of 6,000 tablets at 600 packets/s, through mass returns and a dead post. On ab9c3f18 it was 10.4 s stale in the simulator, where the aim is 5 s.
We traced the governor through the first 192 s of that hour on 7912c1fc, which already needs [evidence to slow the post](evidence-to-slow-the-post.md).

| time | longest wait at the post | why |
| --- | --- | --- |
| 0 to 33 s | 8.9 s | The first poll took 8 s. The first ceiling held until 16 s, and the weakest tablet's links brought 500 to 740 a second until 21 s. |
| 60 to 108 s | 0.6 s | None. The return, churn and the burst of 900 all went in. |
| 108 to 135 s | 4.3 s | With a tenth off, readers fell 4,500 packets behind, and the mesh then carried only about 540 a second. |
| 150 to 187 s | 4.8 s | The takeover paused for 3.3 s. The new post then read 0 as carried, took 50 for the peak, and admitted 288 a second. Later the bound stopped it at least three times. |

So the rule for churn, which the real run had blamed, was the least of it in the simulator.

## What changed

| change | cause |
| --- | --- |
| For 10 s a large site's new post takes what it admits as carried, unless a second of backlog stands. It also keeps its room through further changes. | For a round trip, each tablet that comes into hearing has only what the last post left it, so the least rank stands still. |
| A tablet with many peers stays current through a takeover's pause. | The pause is over 3 s, so any that lagged by 1.3 s took itself for one that had been away. Its neighbours then lent a whole district only [doors](mass-returns.md). |
| A *vast* site always has the room of one that keeps changing, and so has its bound. | A lone change gets little room, so that a link which falls to 40 can clear it. With over 1,450 packets on their way that is lost already, and each stray change stopped the post. |
| There the rate that has lasted falls only as far as backlogs have slowed the post, and a reader's lag past 1,536 packets counts as a backlog. | The worst gain is another tablet's each second. And the mesh carried far less in every trace in which readers were over 3,072 behind, which is the scheduler's window. |
| Answers to a poll take the next way that their call came, when a link ends. | Young sites swap links often, so a way of 100 hops seldom lasted a second, and the answers waited for the next call. |
| The first ceiling ends once seven eighths have answered the poll, and the site has carried it. | The post waited again for tablets that had just answered it. |

## Results

All are single simulated runs, of the 95th percentile for the worst healthy tablet. A valley of about 200 with 45 or 50 ms a hop has the large one's round trip. A tenth of its slices of 267 m are frozen for 35 to 65% of the time, as on shared machines.

| site | seeds | before, s | after, s | the last is current: before, after |
| --- | --- | --- | --- | --- |
| A sixth return, and the post dies | 1 to 3, tuned on | 12.9, 15.6, 11.9 | 7.6, 8.2, 6.3 | 86 to 89 s, 61 to 74 s |
| The same | 5, 7 | 6.6, 7.3 | 6.0, 6.4 | 61 and 90 s, 44 and 80 s |
| The same, with two starved slices side by side | 6 | 48.0 | 26.2 | 136 s, 44 s |
| Churn, a burst of 900, and the post dies | 3 and 4, tuned on | 11.9, 10.8 | 8.8, 7.5 | 32 and 30 s, 33 and 31 s |
| The same | 5, 7 | 7.9, 9.3 | 6.7, 10.3 | 27 and 29 s, 28 and 23 s |
| The same, with two starved slices side by side | 6 | 17.0 | **24.4** | 29 s, 30 s |

Seeds 1 to 4, and 5 in churn, lack the second change. In the third row the post now waits for the far half, so it accepted 66,000 updates of 78,000, where it had accepted all and left that half behind. **In churn there is no gain on the whole.**

At full size, with the post lost at 33 s and no other fault, the new post admitted 707 a second or more from its first second, and had cleared its pile 13 s after the loss. The worst tablet was never over 5.3 s stale. That run has neither the second change nor the fifth. In the traced hour the pile took 37 s, with returns going on. The whole hour was not run again.

| valleys of 600 on 30 km, by seed | before, s | after, s |
| --- | --- | --- |
| The first acceptance, by the second way for answers alone | 6.6, 7.9, over 9, 6.4 | 3.9, 6.6, 6.1, 4.6 |
| The last wait of over a second, by the first ceiling alone | 24.9, 27.0 | 22.3, 23.5 |

## Why the start is not quicker

The aim was a first acceptance within 4 s at 6,000, and no pile at 20 s. Neither is met.

- **The wait.** A post that is put back from an image of its first start learns that only from a tablet that knows the old term, so [it waits while answers come](a-posts-first-start.md). Links form until 3 to 4 s, and the way out and back takes 1.2 s at least.
  A post that accepts by 4 s has therefore not heard some tablets that it hears today, and would give out number 1 again if only those knew. Merging answers on their way could bring 8 s to about 5, but they would then be unsigned.
- **The pile.** Starting at 8 s, it takes 750 a second to clear it by 20 s, and the weakest tablet's links brought less until 21 s.

## What failed

These are on the sites with churn, with two seeds each. [One patch](lost/riding-a-vast-site.patch) has most of their switches.

| option | p95, s | before, s |
| --- | --- | --- |
| Three times the room, and a share that falls more slowly | 20.0, 21.8 | 16.6, 14.2 |
| The room of a vast site alone | 14.5, 17.2 | 11.9, 10.8 |
| That, with the rate that has lasted, but no heed to readers | 13.5, 15.3 | The same |
| Links plan for 1.35 times the stream | 11.4, 16.6 | The same |
| For 1.7 times | 13.4, 29.2 | The same |

We guessed that the post only had to stop following the worst tablet. But these sites are at their cut, and more room only puts readers past the window. We also guessed that 6,000 answers were too many for the post's links, until 600 took as long.

## What stands in the way

- **The links across a starved slice.** With no churn the site carried 760 a second, and with it about 550, though the healthy links across were rated at 1,000 to 1,500 and were mostly full. Why so many of those frames teach nothing was not traced.
- **The takeover itself.** Its 3.3 s and the way of 1.5 s leave the far end 5 s stale until the pile has gone in.
- **Starved tablets keep the site changing,** so no ceiling falls due there. Whether their scans or their recoveries do that was not traced.

## Elsewhere

`starved-returners` was 2.9 to 4.8 s stale on 27 seeds of 7912c1fc. On 18 of today's build, six give 5.7 to 7.7 s. Three of those give 3.1 to 3.6 s with these changes on an earlier build, and 5.3 to 8.7 s on 1b7c708d, which lacks them, so the cause lies elsewhere. They are 3.1 to 3.9 s before 7c29df12, which plans links together, 3.6 to 4.7 s with it, and 5.3 to 8.7 s at 45403919.
Three valleys of 120 on 1 km are 1.3, 1.6 and 1.8 s stale. They were 1.3, 2.1 and 1.8 s on ab9c3f18, and 1.2, 1.4 and 1.2 s on 7912c1fc.
