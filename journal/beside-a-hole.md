# Repeats, receipts and repairs beside a hole

## A rerun over a lost segment

The oldest segment was lost, and `publish --key` was run again. 12,288 updates were delivered twice, and the new lines never went out.

The index had guessed: for each publisher in the *one packet* after a hole, it suspected the 4,096 counters before. That leaves 12,288 of a
segment's 16,384, and every publisher who is not in that packet. Now any update beyond a hole whose predecessor is unknown makes one entry, which says that all lower counters are taken.

That alone makes the rerun wait for ever at line 1. The options, of which only the last was built:

| answer for a counter in the hole | fault |
| --- | --- |
| Publish it again | Readers who had it get it twice |
| Call it accepted | Other content under an old key would be reported as published, and lost |
| **`unknown`, with a count that the publisher may pass over** | `publish` prints 0 for those lines. It exits 0 only if a later line is a true repeat, which shows that the input is the same |

## A key that leaves no trace

If all of a key's updates lie in a part that the post has never held, nothing in the post's reach tells a repeat from a new update. For a while such a repeat was published again, and the manual warned
of it. The fault was wider than the warning: a key whose *last* updates lay in the hole had those repeated too, and so had a stranded update.

| option | outcome |
| --- | --- |
| Every tablet keeps the index, or a filter of the keys that it sheds, and hands it to a new post | Not built. It needs parsing on every tablet and another transfer protocol. The tablets that cover a hole may be out of reach too, so the last row would still be needed. |
| The log carries a Bloom filter of all keys so far, in each segment | Not built. It would also cover a hole that is on no disk, but 16 KB holds about 10,000 keys, which is half a minute of keyed requests at full rate. Once full, it is the next row. |
| Answer `unknown` to every key that the index does not know, until the hole is mended | It would stop every new publisher, perhaps for good, just after the operator has said to go on. |
| The same, for a fixed time | The duplicate comes back when the time is up, and as silently. |
| **The same, but only where nothing shows that the update is new** | Chosen |

Three things show it, and between them leave only new keys that somebody has chosen, and publishers that were quiet since the hole:

- The publisher's update before lies beyond every unread hole. That keeps each running stream going.
- The publisher says so, with `New`. Whoever draws a name knows that it is new, until an attempt ends in doubt. That keeps `publish`, `curl` without a key and the bridges going.
- Every tablet has told the post that it lacks that part. The stream then holds the first copy nowhere, so nobody who reads it from then on meets two. A reader that had the first before it was lost would. I chose that over
  stopping new keys at a post that has just resumed by itself, with no operator at hand.

At first only the answers to the poll before the term counted. Of 6,340 sequences of four disk moves, two then stopped new keys for good, with every tablet in reach: one packet rots on every disk, and a spare that has not
read it is promoted during a split. So the post keeps its poll, and calls the silent tablets again while it has an unread hole, or a stranded update waits on any. That also frees stranded updates, which used to wait for the post's next start.

Otherwise the key waits for the hole, or for `promote --forget-keys`. At first that was a second promotion of the running post, which a script that repeats
its promotions would have sent by accident. It is now a command of its own, and a warning names it. The index saves how far holes are given up, or each restart would stop new keys again.

The audit's `key-in-an-unread-hole` runs all this on real processes.

## One flipped bit in a branch

A branch may be on one disk, and one bad packet costs its block, since the signature covers the block. A slot's CRC-32C can locate a single flipped bit, in one pass over the slot's length. With that, all
1,000 updates of the test's branch return, where up to 64 were lost. Two flipped bits are never mistaken for one. Heavier damage passes about once in 400,000, and the post's check of the signature then
rejects it. A branch that becomes the stream's history again is copied back without that check, which is a risk I accepted at those odds.

The main log does not mend. It has other copies, which come with their signature.

## A witness with a gap

A wiped tablet with a reader from `latest` jumped to the live stream, and was the deciding witness while it held 32 of 20,000 updates. Barring any node with a gap would let one rotten packet stop the post. So a node
must have had no fillable gap at some time since it started or last fell behind. The price is time: in a site of three nodes, the post waits for the whole refill.

## A log found read-only

Such a log could not sync what it found, and so counted none of it as durable until some new packet had been synced. On an idle stream none came. `Sync` had nothing to write and reported success at once, the
witness saw no progress and asked again, and the stack overflowed. A guard against the recursion would have left the post with no witness. The log now retries the sync of those files itself.
