# Filling packets

## The problem

Compressed, 300 updates a second of mixed map data are 15 full packets. A batch every 33 ms, each ending in a part-filled packet, would make at least 30. That is
most of a link of 40, and 9 GB of log in 72 hours where 4.5 would do. This builds on [batches and rounds](batches-and-rounds.md).

## The rules, and what each gained

Five real processes on loopback carried that feed, with a reader on one tablet. All four tablets were witnesses, which is the dearest case. The machine was busy,
so each run had the old program beside it. CPU is in percent of a core.

| rule | packets/s | p99 delay | tablet | tablet with the reader |
| --- | --- | --- | --- | --- |
| Before compression | 195 | 0.11 s | 2.0 | 2.2 |
| A part-filled packet waits for the next round | 21.0 | 0.12 s | 1.9 | 2.9 |
| Every batch waits 99 ms | 20.6 | 0.11 s | 1.8 | 2.9 |
| Every batch waits 200 ms | 18.0 | 0.21 s | 1.2 | 2.1 |
| Every batch waits 300 ms | 17.1 | 0.31 s | 1.0 | 1.7 |
| Before compression, in a later run | 195 | 0.10 s | 2.2 | 2.5 |
| **A busy feed waits for 6 packets or 250 ms, with the quicker coder** | 16.9 | 0.25 s | 1.0 | 1.5 |

I had expected a ninth of the packets to cost a ninth of the CPU. It saved a twentieth. A tablet's time goes on waking: for each round it verifies, syncs,
sends a receipt, takes a mark and passes it on, about 0.15% of a core for each round a second. Only fewer rounds save that, and they cost delay.

So the slower rounds apply only where the delay buys something and nobody is waiting: over 100 updates a second that shrink to half or less, with none urgent or
awaited. Incompressible loads and quiet feeds keep their timing. From 72 packets a second, six packets come as often as rounds did, so a stream that fills its cut does too.

## When the cut is tight

Part-filled packets can be 30 a second. Under a pace of 60 the post holds such a packet for up to 250 ms. These are p99 delays in seconds, across a simulated cut of 24:

| the cut counts as tight when | 30 updates of 100 bytes a second | 80 of 150 bytes | 80 of the mixed feed |
| --- | --- | --- | --- |
| Never | 8.9 | 7.2 | 7.2 |
| Offers have lately waited, and the pace has under 20 packets a second to spare | 8.9 | 6.3 | 4.6 |
| The pace has under 20 to spare | 0.43 | 0.79 | 0.43 |
| The pace is under 45 | 0.43 | 0.52 | 0.43 |
| **The pace is under 60** | 0.43 | 0.31 | 0.43 |

All five gave the same delays with these loads on a cut of 40, and with six loads on a cut of 100.

The post knows the far cut only through its pace, which is generous until the mesh has pushed back. The rule for busy feeds does not depend on the pace, so a feed that
fits a weak link only in full packets gets them from its first second.

## What lost

**Always holding a part-filled packet for the next round.** I took that to be free, since readers wait for the round's mark anyway, and on loopback it was. Across a
simulated cut of two links of 50 it was not: fewer packets in bursts reached the far side later. It is in the second and later rows above, but not in the product.

| p99 delay, in seconds | held for the round | not held |
| --- | --- | --- |
| 30 random updates of 100 bytes a second | 0.33 | 0.12 |
| 20 of the mixed feed | 0.31 | 0.11 |
| 50 of 1 to 2,000 bytes | 1.15 | 0.34 |
| 85 of 1 to 2,000 bytes, which is near the cut | 0.70 | 1.80 |

**Longer batches.** The aim was half the old CPU for a tablet with a reader. It is at 0.61 to 0.71 of it in seven pairs of runs, and one with no reader at about 0.44. The reader's part is about 0.5% of a core, of which 0.3 is
expanding with cold caches. zstd would have taken about a fifth of that, and carried 37% less.

| option | CPU with the reader, of the old | why not |
| --- | --- | --- |
| Batches of 400 ms | 0.59 | A p99 of 0.41 s in place of 0.26, and still not half |
| The same, reading through the model's tables before each section to warm the cache | 0.58 | Within the noise |
