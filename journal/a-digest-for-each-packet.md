# A digest for each packet

## The problem

One signature covered a batch, and was spread over its packets. So one lost packet left the rest unprovable, though they were whole. That [lost accepted updates from a branch](bugs/damage-takes-a-branchs-batch.md),
cost [a promoted spare's tablets](bugs/spare-signs-no-remains.md) 64 updates for one, and cost an import 64 packets for two bad bits on a stick.

## Options

| option | air | disk | why not |
| --- | --- | --- | --- |
| Sign every packet | +6% | None | Built earlier. Shaped links already miss `rate` narrowly. |
| Spread parity of the digests and the signature over the batch | About +2% at 10 packets a batch, by arithmetic | None | A 4 KB sector takes five packets. A batch of seven or fewer has no room for that much parity. |
| Keep a Merkle path and the signature in each packet's entry | None | +16% or more, by arithmetic | Every old log would have to be rewritten. |
| **Sign a list of digests, and keep the list in a second file** | None | 2.7% at 10 packets a batch; none for a lone packet | Chosen |

The list also proves one packet fetched alone, which makes [an order](orders-first.md) cost two frames and not a block.

## What keeps it small

- A file is named by packet numbers, and not by a log or a term. A list proves itself, so those of several histories can share a file, and a stranded branch has nothing to move.
- The job that has just written some packets appends their lists. No path that brings packets has to know of it, and a killed node has the lists of all that it reported as synced. Each packet is hashed a second time, off the node's loop.
- Lists travel under a name of their own, as a block's remains do. So they never stand in the place of a packet that another holder has.
- A digest has 24 bytes. With 16, a publisher could find two packets with one digest in 2^64 tries. So that a list fits in a frame, a run has at most 32 packets. That adds signatures only above about 1,000 packets a second.

Five real nodes on one machine of 32 cores carried 30,900 to 33,100 updates of 1 KB a second without the files, and 31,100 to 34,800 with them. That is four alternate runs of `BenchmarkMesh` each.

## What failed

At first the files were simply more data on the disk. Four tests of small disks failed, and in one an update had two copies where there was room for three. Digests guard against a rare second fault, and must never
cost a copy. Now they use only the room that the log leaves, the oldest go first, and a branch's go last. A tablet with room for 32 segments or more leaves them one in 32.

The post's fresh signature on a block's remains was expected to go. It stays, since the packets of earlier releases have no digests, and tablets would have lost updates that they get today.

## What is left

The files are synced only when their segment is full, so a power cut may take the last half minute's lists, and they are not made again. A run that has lost both a packet and its list is lost to a branch, as before.
A spare's precautionary copy of a withheld branch still takes whole runs only. The rescue itself uses digests.
