# A slow disk must leave time for the links

## The problem

In the audit's `long-branch`, the three nodes that held the branch lost all their links for 30 s, while they were being read from the start. I suspected the readers.

The audit's disks have no cache, and each read took 0.1 to 0.2 ms. I built a program that charged every read to its callers, and noted how long the loop was held.
Readers held it for up to 0.8 s, but seldom. The cause was the sweep, which looks for a branch's updates in the stream:

- It read each packet by itself, and 8,192 of them in one step. That step took 2.7 s, and the later ones 0.2 to 0.8 s.
- Its rest of 10 ms counted from the start of the step, since the protocol has no clock. So it was always due, and every input paid for a step.
- A turn takes in about 32 datagrams. With several hundred arriving a second and a few turns a second, the links heard only old frames.

Salvages, the post's index and readers have the same shape. The simulator cannot see any of it, since its reads take no time.

## Options

| option | outcome |
| --- | --- |
| Read in jobs, away from the loop | The whole cure, and not built. About 25 callers take "no packet" to mean missing or damaged, and each would need a third answer. |
| Smaller steps in the sweep | It cures one caller, and only down to some speed of disk. |
| A cache in the real node's files | The simulator would never run it, and it would have to know of every write. |
| **Read 64 slots at once when reading in order** | Chosen. A pass over 512 packets takes 8 reads. One erasure empties the buffer, and each slot's CRC is checked when it is used. |
| **Rest after a long turn** | Chosen. After 10 ms or more, the ledger's timers wait twice as long as they took, and so do readers. It covers work that is not written yet. |
| **One reader at a time waits for the loop** | Chosen. Otherwise a batch of frames queues behind every reader. |

## What each gains

Two tests in the root package slow a real node's reads.

| build | 40 readers, at 30 ms a read | a branch, at 10 ms a read |
| --- | --- | --- |
| Before | Had not ended after 40 s | Had not ended after 40 s |
| Reading 64 at once | Updates that needed this witness had not been accepted after 60 s | The disk took 96% of the worst 3 s |
| That, the rests and the queue of readers | All accepted, and no link lost | 60%, and no link lost |

Reading history in Go also went from about 260,000 updates a second to 350,000. `long-branch` then passed at seed 42, with 0.95 of the cut. Its earlier miss of the rate seems to have had another cause,
the post's slow return after a catch-up: the sweep came after the judged time in every run that I traced.

My first rule rested after any long turn. On a crowded machine a turn is long because its thread was not running, and a rest only adds delay. So a turn must also have read the disk.
With 500 live readers on one thread, p99 was 0.9 to 2.0 s under the first rule and 1.0 s twice under the second. Those runs are too noisy to prove more than that it does no harm.

## What is left

One read that hangs still holds the loop. So do reads for a neighbour, which are not rested because they are the links' own work: at 10 ms a read, an order on a LAN held it for 0.7 s.
