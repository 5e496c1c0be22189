# Keeping links full on a machine that stalls

## The problem

Flat out, real processes came within 1.1 points of the simulator's share on one roomy machine. Across busy one-core machines they
fell up to 9 points short, and often no box called itself overloaded.

Starving the processes did not reproduce it: 48 nodes in six boxes on three shared cores got 0.973, against the simulator's 0.978.
A short wait for a core is harmless. So I froze things instead. In a copy of the simulator, each node stopped at random:

| Mean share | No stalls | Up to 5 ms in each 10 | Up to 20 ms in each 100 | Up to 60 ms in each second |
| --- | --- | --- | --- | --- |
| `spread-48` | 0.990 | 0.989 | 0.855 | 0.967 |
| `bridges-48` | 0.976 | 0.976 | 0.943 | 0.958 |

The sender kept about 4 ms in each radio's queue. Any longer stall ran the link dry, and a link of the cut never gets that time back.
Freezing each real box with its nodes by SIGSTOP, for up to 30 ms about five times a second, did the same and more.

The box added faults of its own. It queued a frame when it read it, so a stalled box was a stalled radio, which no sender could foresee.
And it took the gap between two boxes' clocks from the start of its tick. A stall inside a tick makes that gap too small, for up to 4 s.
I found that one by reading, and did not measure it apart.

## Options

| Mean share, stalls of up to 20 ms in each 100 | `spread-48` | `bridges-48` |
| --- | --- | --- |
| As it was | 0.855 | 0.943 |
| Acks give the time at which the frame reached the socket | 0.858 | 0.947 |
| **A cushion: more in the queue, by how late the node has been woken** | 0.994 | 0.979 |
| Both | 0.994 | 0.972 |

I expected arrival times to matter most, since a late receiver looks like a queue to the sender. I built them through the kernel's stamps, the radio's
interface and the air. They gained nothing, in the simulator or on frozen processes (a mean of 0.994 either way), so I took them out.

A fixed long queue was not tried. Every node would pay for it in stale choices, and the simulator's figures would change. The cushion is zero on a
node that is on time. It grows by half of any lateness that it did not cover, and shrinks by 1.5 ms a second, so it settles where 0.3% of the time is uncovered.

The box does use the kernel's stamps. A frame enters the radio's queue when the node sent it, by a clock that the node does not control.

| Worst 20 s share, six real boxes frozen as above | Before | After | p99 delay, before and after |
| --- | --- | --- | --- |
| `spread-48` | 0.790 | 0.968 | 1.67 s, 1.65 s |
| `bridges-48` | 0.763 | 0.952 | 2.89 s, 1.72 s |
| `tight-48` | 0.657 | 0.873 | 1.78 s, 1.55 s |

## On real machines

Twelve one-core machines, 100 s each, old and new in turn. They stalled less that day than when the gap was found, so the old program lost less.

| Worst and mean share | Before | After |
| --- | --- | --- |
| `bridges-48` | 0.937, 0.957 | 0.961, 0.976 |
| `spread-48` | 0.963, 0.973 | 0.963, 0.976 |
| `tight-48` | 0.937, 0.954 | 0.948, 0.975 |

Four districts of 800 had broken the rate promise on 100 such machines, at 0.78. With the cushion and a later scheduler they got 0.943 on 92.
On seven 8-core machines they got 0.952 with that scheduler, and 0.925 with the next, whose simulator gave 0.952. The 200-machine run of that next one got 0.943.
I did not find why the roomier machines did worse that time. Their mean share was 0.964, and only one second was overloaded. A few small fixes later they got 0.943.

## What is left

A tight site still lost to stalls: a mean of 0.927 against 0.960 over four seeds in the simulator. Its links were full, but a stall made blocks seem to
stand still, and the repairs were wasted. Waiting 300 ms for a repair gave 0.956. Waiting six round trips gave nothing, and cost the stalled levee 4 points
in its worst window. Capping the cushion at 12 ms gave 0.924, so stale choices are not the cause.
