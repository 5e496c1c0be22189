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

Holding the part-filled packet for the round is free, since readers wait for the round's mark anyway.

I had expected a ninth of the packets to cost a ninth of the CPU. It saved a twentieth. A tablet's time goes on waking: for each round it verifies, syncs,
sends a receipt, takes a mark and passes it on, about 0.15% of a core for each round a second. Only fewer rounds save that, and they cost delay.

So the slower rounds apply only where the delay buys something and nobody is waiting: over 100 updates a second that shrink to half or less, with none urgent or
awaited. Incompressible loads and quiet feeds keep their timing. From 72 packets a second, six packets come as often as rounds did, so a stream that fills its cut does too.

## When the cut is tight

A part-filled packet in each round costs up to 10 packets a second. The post gives that up, and holds the packet for up to 250 ms, when its pace has under 20 to spare.
I first meant to call it tight at half the pace. That would hold the end of an update back from one round in a few at 300 of 330, to save 1.5%.

The post knows the far cut only through its pace, which is generous until the mesh has pushed back. The rule for busy feeds does not depend on the pace, so a feed that
fits a weak link only in full packets gets them from its first second.

## What lost

The aim was half the old CPU for a tablet with a reader. It is at 0.63 of it, and one with no reader at 0.43. The reader's part is about 0.5% of a core, of which 0.3 is
expanding with cold caches. zstd would have taken about a fifth of that, and carried 37% less.

| option | CPU with the reader, of the old | why not |
| --- | --- | --- |
| Batches of 400 ms | 0.59 | A p99 of 0.41 s in place of 0.26, and still not half |
| The same, reading through the model's tables before each section to warm the cache | 0.58 | Within the noise |
