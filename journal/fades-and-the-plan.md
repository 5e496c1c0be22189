# Fades and the plan

## The problem

`three-ways-that-fade` kept its promises under about two seeds in three, so any change of timing could break it. Its cut is a way of nine links of 63 frames a second, fed from both ends. Each loses a fifth
of its frames, in runs of nine.

## Where the time goes

I counted what became of every frame on that way, at a steady 80 packets/s of a cut of 101. The links lose little to anything but the radio. None was ever stalled, 1 to 2% of their frames taught nothing, and 0.2% went without data
while data waited. The time is in queues: a symbol takes about 0.25 s a hop, where its frame needs 0.03 s. A block is whole 2.6 to 3.1 s after its last packet was made, and took 0.8 s to make.

Then I modelled that way alone, with ranks known at once, no waste, no marks, and a plan equal to the cut. Each row is 40 runs of the trial's load.

| model | p99 | share |
| --- | --- | --- |
| The scheduler's own priorities, with a window of 240 packets | 4.19 s | 0.881 |
| The best of 29 other orders of service | 4.13 s | 0.886 |
| A loss is known at once | 4.23 s | 0.884 |
| Blocks of 32 | 4.08 s | 0.890 |
| A window of 180 | 3.68 s | 0.886 |
| A window of 140 | 3.33 s | 0.878 |

So the order of service had nothing to give, and the window had. No row passed more than 39 runs of 40: **the share has no wide margin even in the model.** That is no proof for every design.

## What was kept

- **A plan that is too low rises although queues stand.** A search that ended in a fade left the plan at 42 or 81 for minutes, since it climbed only without queues. But a low plan raises every quota, and so makes them. Such seeds were 13 to 24 s late.
- **The window does not grow with the rush after a fade,** and leaves a block's time for the reader. Only cuts under a few hundred packets/s notice that.

| on seeds not tuned on | pass, of 20 | share: mean, worst | p99: mean, worst |
| --- | --- | --- | --- |
| Before | 12 | 0.897, 0.857 | 4.92 s, 5.59 s |
| Both | 17 | 0.890, 0.815 | 4.40 s, 4.92 s |

Delay gained half a second, and the three that fail now miss `rate`. On 15 other seeds a narrower window alone left one run 13 s late, and with the rising plan the worst was 5.4 s.

## Slack while the load rises

The worst 20 s are mostly those in which the load rises to the cut. The post accepts 98% or more of what is due then, and the share is lost to the backlog that grows. Links planned for little more than the load, so queues
stood from 60% of the cut. **Where all the post's links fade, links now plan for twice a load that fits,** up to the cut. Other sites run as before, also those that fade only far from the post.

| seeds | | pass | share: mean, worst | p99: mean, worst |
| --- | --- | --- | --- | --- |
| 101 to 112 and 201 to 212, on which it was chosen | before | 20 of 24 | 0.877, 0.822 | 4.49 s, 4.90 s |
| | after | 22 of 24 | 0.898, 0.838 | 4.42 s, 5.11 s |
| 301 to 312, run afterwards | before | 12 of 12 | 0.893, 0.855 | 4.39 s, 4.60 s |
| | after | 9 of 12 | 0.880, 0.778 | 4.63 s, 5.68 s |
| 401 to 424, run afterwards | before | 20 of 24 | 0.886, 0.822 | 4.60 s, 5.37 s |
| | after | 23 of 24 | 0.901, 0.857 | 4.50 s, 5.05 s |

**The gain is small, and not established.** Over all 60 seeds the mean share rose from 0.884 to 0.896, and 54 pass where 52 did. On the 36 later ones it rose from 0.888 to 0.894, which chance could explain, and 32 pass either way.

It costs no frames: 1.688 a delivery, before and after. The trial's own seed went from 0.863 and 5.04 s to 0.891 and 4.81 s. **The trial is still marginal.** One block is 4% of the worst 20 s, and the mean of 12 seeds is good to about 0.01.

These were tried on seeds 101 to 112, and not kept.

| change | pass, of 12 | share | p99 |
| --- | --- | --- | --- |
| None | 10 | 0.879 | 4.54 s |
| Plan for 1.35 times the load | 11 | 0.880 | 4.52 s |
| No slowing for the first second of queues, and a window of 12 packets less | 10 | 0.881 | 4.48 s |
| No such slowing, and a window sized by the mean round trip | 9 | 0.876 | 4.71 s |
| Plan for 6% more at every load, or 4% less | 9, 8 | 0.868, 0.871 | 4.76 s, 4.59 s |
| Links have 0.3 of their patience, or twice it | 0, 9 | 0.768, 0.870 | some never arrive, 4.64 s |
| A wasted symbol lowers usefulness by 0.3 as much | 8 | 0.874 | 4.66 s |
| Twice the load, with no such slowing, on 23 seeds of both sets | 18 of 23 | 0.896 | 4.53 s |
| And with that smaller fall, on all 24 | 22 of 24 | 0.903 | 4.50 s |

## What lost

The first five rows are six seeds of the steady load, with the plan fixed at 100. They are in [one patch](lost/order-of-service-in-fades.patch), with its switches.

| change | share | p99 |
| --- | --- | --- |
| None | 0.899 | 4.40 s |
| Requests for a growing block do not spend its quota | 0.905 | 4.35 s |
| And a relay never puts off what was planned before it | 0.907 | 4.41 s |
| And a large gap is served only by an idle link | 0.897 | 4.36 s |
| And a symbol mixes only up to the gain that earned it, so that a block can be read as it comes | 0.890 | 4.63 s |
| Count a shortfall only once every link has gone on to a later block, on 14 seeds of the trial | 0.901, against 0.888 | 4.71 s, against 4.74 |
| A window of 1.3 s at every rate, on two fading sites flat out | 0.81 and 0.79, from 0.86 and 0.84 | 3.2 and 3.6 s, from 4.1 and 3.9 |

I had expected the first of them to matter, since a fifth of the symbols on some links were caused by early requests.
