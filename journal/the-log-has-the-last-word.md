# The log has the last word

## The problem

The post knew an update by publisher and counter, from a table in memory.

- Content was compared outside the ledger, and only once the first update had been delivered. Two bodies under one key, while the
  witnesses were paused, both got number 1.
- The rescue of a stranded branch did not compare at all, and erased accepted updates whose key had been used on both sides.
- The table held 262,144 runs, which is 15 minutes of keyed requests. After that a retry was published again.

## The design

The index only says which blocks to look in. It may name too many, and never too few. The post reads the block and compares the bytes.

That one rule removed most of the old index's cases. Nothing is ever deleted from it, so a history that is cut back needs no
rebuild. It can be filled in any order, so it passes over holes and reads them once they are mended. Keys can be short hashes.

An entry is 16 bytes: a hash of the publisher and the counter ÷ 256, a block, and the lowest and highest counter there. A stream costs one entry
a block, however it is interleaved, and one look at the disk for 256 updates. Entries gather in memory, and are merged four at a
time into sorted files. Keys are uniform, so a search guesses in proportion and needs no table of pages.

With 20 million keys there were 7 files, 62 bytes had been written for each key, the heap was 18 MB and a new key took 0.12 ms, on a
busy machine.

| option | why not |
| --- | --- |
| A Bloom filter in memory | 100 MB at 78 million keys, and growing |
| A hash table on disk, written in place | A page written for each key, and torn pages to think about |
| Sorted files that are never merged | 300 files to search on day three |
| A content hash in each entry | An entry for each update, where streams now need almost none |
| An embedded database | Its goroutines and clocks would not replay in the simulator |

A damaged file of the index has the whole log read again, and meanwhile the post takes nothing new: about 13 minutes for 80 GB at the
pace of a spare, by arithmetic. The index is at most 1.4% of the disk, so I did not keep two copies.

## Holes

I first saved the index every 65,536 packets, as the old table was. The audit then rotted a keyed update on every disk in reach and
restarted the post, which read its log round the hole and took the retry for new. The post now saves within 2 s, and a spare within 20.
A hole that was never indexed is blamed for the counters just before the first ones after it, which covers a stream. A lone key in
such a hole cannot be told from a new one, and refusing every new key would let one block stop the site.

## Other content under a taken counter

It is refused, as documented, with one exception. If the only twin is a recovered update, the offer is taken. Otherwise a heal would
kill the publisher that had been running rightly on the new post.

## A request without a key

`curl --retry` repeats on any 5xx, and the 504 for "unknown" made it publish twice. Such a request now gets a 5xx only if nothing was
taken. Otherwise the node retries with the key that it drew, and after 30 s answers 424, which no client repeats. I did not take a
later request with the same body for the retry: "OPEN, CLOSED, OPEN" must be three updates.
