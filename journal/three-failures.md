# Three feared failures, measured

## The question

The design is meant to beat three simpler schedulers. Each was expected to fail badly at 800 nodes. Only a fair baseline can
show that, so each has the product's link layer, loss repair, catch-up and admission, and differs only in its rule.

That has one large effect. Admission slows the post when any tablet lags by about a second, so no baseline can build the
unbounded queues of the textbooks. The queue moves to the publisher.

All runs are one seed with 1% loss and 300 packets/s offered, at 7081cd7 unless stated. docs/performance.md has the current
figures.

## Plain back-pressure

Classic back-pressure moves one copy of a packet towards one destination. A commodity for each tablet would divide a cut of
694 packets/s among 799 of them, which is a straw man, so I did not build it. `plain` copies each new packet to the queue of
every other link, and a link sends unless the peer's queue is longer. I gave it three favours: oldest first, ties to the
sender, and dropping what the peer's prefix has passed. So packets wander sideways and back, but a copy dies at the first
node that already has it, and none circles.

On the even spread, for 90 s:

| policy | worst rate | p99 | worst backlog, packets | frames per delivery | wasted |
| --- | --- | --- | --- | --- | --- |
| `coded` | 299 | 0.43 s | 118 | 1.40 | 10% |
| `classes` | 299 | 0.49 s | 126 | 1.35 | 0.04% |
| `plain` | 279 | 6.5 s | 355 | 3.69 | 46% |

**It fails, but by rate and not by queues.** It tops out at 40% of the cut, just short of the load. The delay promise breaks
because the publisher's own queue grows for as long as the run lasts. Inside the mesh the queues are three times as long, and
the whole run's p99 is 2.3 s against the default's 0.52 s.

## Pushing on stale backlogs

`push` and `push-random` send what the peer lacked at its last report. Reports are exact bitmaps, sent within 5 ms of any
change, so they are about as fresh as the links allow. With 5% of links changing each second, over seconds 20 to 70, when the
mean cut was 356:

| policy | worst rate | p99 | frames per delivery | wasted |
| --- | --- | --- | --- | --- |
| `coded` | 298 | 2.1 s | 1.65 | 23% |
| `classes` | 291 | 2.5 s | 1.37 | 0.6% |
| `push` | 288 | 2.5 s | 3.28 | 60% |
| `push-random` | 295 | 2.6 s | 3.27 | 60% |

**The duplicates are as bad as feared, and the goodput is not.** Three data frames in five are useless, which doubles the air
time. But these links have the room, and the spare copies are instant failover: random pushing delivered more than classes.
Churn is not the cause either. On 24 nodes with no churn, at 9e68f17, the two wasted 51% and 48%, since several neighbours get a packet
at about the same moment and all pass it on before any report can arrive.

## One in-order class

`one-class` is `classes` with one class, so it keeps asking ahead and taking over from a late link. A 40 packets/s shortcut
reaches the far district well before the 400 packets/s link does. The uncoded rows are from e04026b.

| policy | worst rate | p99 | p99 with the start | frames per delivery |
| --- | --- | --- | --- | --- |
| `coded` | 298 | 0.55 s | 1.0 s | 1.30 |
| `classes` | 298 | 0.58 s | 2.0 s | 1.34 |
| `one-class` | 297 | 0.93 s | 4.3 s | 1.42 |

**The stall is real, and it passes.** From second 3 to second 5 the worst tablet gained 43 and then 38 packets a second: the
slow link's rate. Then the fast link's packets worked through the district, and one link was enough for the load.

The lasting failure needs a load that no single link of a cut can carry. Flat out on four districts joined by far-apart
links, one class got 0.37 of the cut and 16 classes 0.78. In order, every link of a cut can only offer the same next packet.

## What I take from it

I expected three collapses, and found one broken promise. With admission and loss repair in place, and links that have room,
almost any rule delivers. The rules differ in air time, by a factor of two to three, and in what they get from a cut of
several full links. Those are the two things that the default has to be judged on.

## Near the cut, with no governor

The runs above flattered the baselines twice: the load was under half of some cuts, and admission moved their queues to the publisher.
So they were run again with the learnt-quota scheduler, on 100 nodes, with `--min-rate` at twice the load. That switch already
existed and leaves admission nothing to hold back, so the product needed no second one. Each figure is the worst tablet's rate and p99, from one seed.

| failure | cut | offered | baseline | the default, also with no governor |
| --- | --- | --- | --- | --- |
| Wandering | 452 | 226 | `plain`: 225, 1.0 s | 223, 0.4 s |
| | | 430 | `plain`: 234, 90 s | 426, 0.6 s |
| Stale backlogs, in churn | 329 | 164 | `push`: 164, 6.5 s | 164, 5.7 s |
| | | 312 | `push`: 227, 23 s. `push-random`: 305, 9.6 s | 303, 9.0 s |
| Head of line | 436 | 218 | `one-class`: 216, 0.5 s | 215, 0.3 s |
| | | 414 | `one-class`: 388, 8.2 s. `classes`: 411, 0.8 s | 409, 0.5 s |

Now all three failures show as the textbooks have them: a rate under the load, and a queue that grows. Random pushing still does not
fail on rate, and pays 3.2 frames a delivery against 1.3.

My first "near" was 90% of the cut, and `one-class` passed it with a p99 of 2 s. That load, 392, fits the fast link's 396 alone. Head-of-line
blocking costs only what the slow link would have added, so it shows only above that. The load is now 95%.

The governor is not free there either. With it the default's worst 20 s on that site were 397 of 414, against 409 without.

## Later figures

These stood on the performance page until it was measured afresh.

### Other schedulers

| `--policy` | rule |
| --- | --- |
| `coded` | [The default](../docs/design/scheduler.md) |
| `classes` | No coding: 16 in-order classes, and a receiver asks for each packet on one link |
| `one-class` | The same with one class, so a node passes on only its prefix |
| `push`, `push-random` | A link sends the oldest, or any, packet that the peer lacked at its last report |
| `plain` | Each new packet joins every other link's queue, and a link sends unless the peer's queue is longer |

All share the link layer and loss repair. Those in the next table also share the governor, which is tuned for the default. Each cell is the share and p99, flat out.

*Figures of commit 9aac14f5.*

| scenario | cut | `coded` | `classes` | `one-class` | `push-random` |
| --- | --- | --- | --- | --- | --- |
| spread-100 | 452 | 0.979, 1.20 s | 0.895, 3.53 s | 0.510, 2.52 s | 0.813, 3.37 s |
| bridges-100 | 356 | 0.978, 0.99 s | 0.876, 2.38 s | 0.378, 2.65 s | 0.773, 3.56 s |
| tight-100 | 297 | 0.980, 1.89 s | 0.798, 2.54 s | 0.246, 2.30 s | 0.581, 5.07 s |
| mixed-100 | 421 | 0.965, 1.10 s | 0.968, 2.96 s | 0.618, 2.73 s | 0.819, 2.93 s |
| levee-100 | 317 | 0.959, 2.00 s | 0.390, 6.93 s | 0.239, 2.90 s | 0.495, 6.38 s |

### Three ways for a simpler design to fail

A governor hides a poor scheduler's queues at the publisher, so the baselines run without one: `--min-rate` is twice the load. The default
runs both ways. Each site is offered 50% and 95% of its cut. The worst lag is over the whole run, its start included.

At half the cut every policy keeps up, and only air time differs. Near the cut, `plain` carries about half of it and `push` about 70%, so their
queues grow for as long as the load lasts. `one-class` is held to the fast link's rate. Neither `push-random` nor `classes` fails on its site,
but the first pays two and a half times the frames, and both fall short in the table above. Under churn every policy's p99 is over 5 s, the default's too.

*Figures of commit 9aac14f5.*

#### Wandering packets

On `spread-100`. The cut is 452.

| offered | policy | admission | worst rate | p99 | worst lag | frames per delivery | wasted |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 226 | `coded` | on | 225 | 0.30 s | 0.39 s | 1.18 | 2.0% |
| 226 | `coded` | off | 225 | 0.31 s | 0.54 s | 1.19 | 2.8% |
| 226 | `plain` | off | 225 | 0.99 s | 1.74 s | 3.87 | 31.2% |
| 430 | `coded` | on | 426 | 0.42 s | 3.99 s | 1.23 | 11.9% |
| 430 | `coded` | off | 426 | 0.79 s | 5.11 s | 1.23 | 11.9% |
| 430 | `plain` | off | 105 | 82.00 s | 54.82 s | 3.39 | 22.9% |

#### Stale backlogs

On `churn-100`. Rate and p99 are those of the churn, in which the mean cut is 329.

| offered | policy | admission | worst rate | p99 | worst lag | frames per delivery | wasted |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 164 | `coded` | on | 164 | 5.50 s | 5.16 s | 1.26 | 5.4% |
| 164 | `coded` | off | 164 | 5.50 s | 5.17 s | 1.26 | 5.5% |
| 164 | `push` | off | 164 | 6.52 s | 6.32 s | 3.76 | 63.5% |
| 164 | `push-random` | off | 164 | 5.79 s | 6.16 s | 3.72 | 63.5% |
| 312 | `coded` | on | 309 | 8.70 s | 8.62 s | 1.23 | 9.4% |
| 312 | `coded` | off | 311 | 8.88 s | 8.83 s | 1.23 | 9.8% |
| 312 | `push` | off | 226 | 23.91 s | 35.49 s | 3.24 | 59.0% |
| 312 | `push-random` | off | 307 | 9.42 s | 9.03 s | 3.12 | 59.9% |

#### Head-of-line blocking

On `shortcut-100`. The cut is 436.

| offered | policy | admission | worst rate | p99 | worst lag | frames per delivery | wasted |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 218 | `coded` | on | 217 | 0.29 s | 0.34 s | 1.19 | 2.6% |
| 218 | `coded` | off | 217 | 0.29 s | 0.38 s | 1.19 | 3.3% |
| 218 | `one-class` | off | 216 | 0.53 s | 1.42 s | 1.52 | 0.1% |
| 218 | `classes` | off | 217 | 0.35 s | 0.91 s | 1.48 | 0.0% |
| 414 | `coded` | on | 410 | 0.54 s | 4.19 s | 1.24 | 11.5% |
| 414 | `coded` | off | 409 | 0.55 s | 4.45 s | 1.23 | 11.3% |
| 414 | `one-class` | off | 391 | 8.28 s | 8.20 s | 1.53 | 2.3% |
| 414 | `classes` | off | 409 | 0.51 s | 4.22 s | 1.22 | 0.7% |
