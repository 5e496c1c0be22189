# Urgent updates first after a split

## The problem

A losing side's updates came back in their old order. A branch of 30,000 packets hid a standing alarm for 61 s, and an order waited 35 s behind 12,000 readings. Both waits grow with the split.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Holders send the post their urgent updates. | It needs a new message, and nodes of the last release would send none. |
| Read the branch twice, and leave out what is routine the first time, as for files. | All of it must still cross the links before its last order does: 100 s for 30,000 packets at 300 a second. |
| Fetch single packets with their digests, as a reader of urgent updates does. | It is cheaper by each hop, but that code knows only the node's own history. |
| Walk the branch backwards by its skips, a block at a time. | Chosen. The alarm and both orders came within a second of the meeting. |

## How it works

The walk runs beside the reading in order, and settles nothing. What it has published, the other finds in the log, just as after a restart in the middle of a recovery. So no holder lets go of anything on the walk's word.
An older value of a subject that follows its order is marked `superseded`, by the rule that already compares two updates of one side.

A walk finds the newest first. It keeps what it finds for up to 5 s, and publishes that oldest first. So a few orders keep their order, and many come in batches, the newest batch first.

## What it leaves out

- A branch of under 256 packets, or one that takes under 5 s and has under 1,024, is only read in order.
- So are the terms of a revoked key, and packets from before skips led to ends.
- So is an update that was marked `superseded`, or that has a stamp, unless it is a crew's or ATAK's. [Stamps commute only if every value of the subject has one](bugs/recovered-order-loses-to-an-older-value.md).
- Each hop costs a block and a round trip, so hundreds of scattered orders take a minute or more.
- Where there have been three sides, the reading in order waits for the first copies of retries, and the walk does not. The post restates a subject if one turns up.
