# Packets that stand alone

## The problem

Three faults had one shape: an update depended on packets that were not its own.

- Its pieces could be found only by reading every packet between them.
- Its signature covered every earlier packet of its block.
- Its compression used every earlier update of its block, which also let one publisher measure another's secrets.

Version 8 cuts all three ties. The slot on disk and the longest packet are as they were.

## Signatures

| option | verdict |
| --- | --- |
| Each batch carries 16 bytes of the hash before it | Not built. Only the newest signature would need checking, as before. But a full packet has no such room once the counts are long, so some batches would go without. It also halves the hash. |
| The holder vouches for what it once checked | Not built. A stolen tablet could then publish anything. |
| **Each batch is signed apart** | Chosen. It costs no bytes. |

The price is that every signature is checked. By arithmetic, a tablet with a waiting reader goes from about 42 checks a second to 46, and one with none from about 18 to 46.
The log and the fetcher still take a block from its start. Only the rescue, and a branch that goes back into the log, read on past a missing packet.

## Compression

| option | verdict |
| --- | --- |
| One stream, with no copies across publishers | Not built. It needs no new format, and might have passed the case. But the model learns from every byte, so a repeated secret would still be cheaper. |
| Start the stream afresh at each change of publisher | Not built. Two gauges that take turns would not shrink at all. |
| A stream for each publisher, through one range coder | Not built. A packet could be expanded only with all its streams, so a lost one would still take everybody's. |
| **A stream for each publisher, with a section in each record** | Chosen. Each record gives its section's length, and how far back its stream was last. |

These are bytes in for a byte of packets, on 20,000 of the tests' generated gauge readings, which shrink far better than real feeds.

| publishers | updates in a turn | before | after |
| --- | --- | --- | --- |
| 1 | | 41.2 | 41.2 |
| 4 | 400 | 41.2 | 39.5 |
| 4 | 64 | 38.7 | 37.1 |
| 4 | 1 | 12.7 | 9.1 |
| 16 | 64 | 37.1 | 33.7 |
| 16 | 1 | 9.9 | 7.0 |
| 50 | 400 | 40.3 | 31.4 |
| 50 | 64 | 36.4 | 19.5 |
| 50 | 1 | 4.4 | 1.0 |
| A new key for each update | | 4.4 | 1.0 |

The last two rows are the real loss. The post keeps 16 streams and a reader 32, of about 170 KB each and made only when needed. More would help the 50 publishers, but nothing can help updates that share no publisher.
A feed belongs in a stream or a batch.

## Pieces

A continued piece gives the distance to the last one, and only if that is not the packet before. So an update that nothing overtakes is packed as it was.
Giving each piece its offset in the update would also show whether one is missing, but costs up to three bytes in every packet of every photo.
