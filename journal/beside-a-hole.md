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

## The duplicate that is left

If all of a key's updates lie in a part that the post has never held, and every copy is out of reach, nothing in reach tells a repeat from a new update.

- Refusing unknown keys until the hole is mended would stop every new keyed publisher, perhaps for good, just after the operator has said to go on.
- Every tablet could keep the index, and hand it to a new post. That would close the case, at the cost of indexing on every tablet and of another transfer protocol. I did not build it.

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
