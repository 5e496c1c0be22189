# Compressing blocks

## The problem

The mesh filled 95% of its cut with packets, and real updates are mostly repeats of each other. A block has to decode alone, so the most that can be gained is
the best ratio on a stream of 64 KB of output. Packets are of a fixed size, so whatever a codec leaves unfilled is lost from that.

I tuned on five feeds: river gauges (Environment Agency), earthquakes (USGS), county outlines (US Census), generated Cursor on Target positions, and
a random mix of the four. Seven others were kept to check on: six tables of vega-datasets as JSON or CSV lines, and this journal's paragraphs. I looked at those
twice while choosing contexts, and fitted nothing to them. No codec here has a dictionary of ours.

## The ceiling, and the libraries

Bytes in for a byte out. The libraries are flushed every 10 updates and pay no framing. Our row is of whole packets. Times are microseconds for an update of
the mix, on a busy machine. `go -C bench run ./codecs FEED...` prints such a table.

| codec | gauges | positions | quakes | outlines | mix | compress | expand |
| --- | --- | --- | --- | --- | --- | --- | --- |
| deflate 9 | 15.8 | 8.9 | 8.3 | 3.8 | 7.0 | 17 | 2.2 |
| zstd "better" | 15.7 | 10.3 | 8.5 | 3.9 | 7.5 | 14 | 1.2 |
| the same, flushed at each update | 12.0 | 7.4 | 6.4 | 3.2 | 5.9 | 16 | 2.4 |
| zstd "best" | 16.4 | 10.7 | 9.2 | 4.1 | 7.9 | 25 | 1.0 |
| brotli 9 | 18.9 | 10.7 | 9.4 | 4.0 | 8.0 | 50 | 4.1 |
| brotli 11 | 21.0 | 12.9 | 11.0 | 5.0 | 9.3 | 2,200 | 3.5 |
| bzip2, never flushed | 31.0 | 13.6 | 13.3 | 4.6 | 9.8 | | |
| xz -9e, never flushed | 27.7 | 14.6 | 12.6 | 5.4 | 10.4 | | |
| **ours** | **30.5** | **21.9** | **14.6** | **6.2** | **12.0** | 47 | 6.2 |

| feed not tuned on | flights | films | football | bird strikes | weather (CSV) | postcodes (CSV) | prose |
| --- | --- | --- | --- | --- | --- | --- | --- |
| zstd "better" | 5.8 | 6.8 | 10.0 | 19.3 | 4.0 | 2.3 | 2.4 |
| brotli 9 | 7.0 | 7.5 | 13.8 | 26.2 | 5.3 | 2.5 | 2.7 |
| **ours** | **16.2** | **9.8** | **26.2** | **35.6** | **27.2** | **4.4** | **2.7** |

I had meant to use zstd. The xz row changed that: an adaptive coder with a careful parser was 40% ahead of it, and the radios are what a site is short of. Fitting
also counted against the libraries. None can stop at a given output size or take back what it has written, so compressed data would have spilled from packet to packet, with
a guess at each block's end. And each flush costs them their tables: zstd loses a fifth when updates come one at a time. Ours stops within 8 bytes of a full packet, and
ends a section for one byte.

The price is 750 lines of our own in a stored format. Its tests draw streams and limits at random and fuzz the decoder, and a file of packets pins the format.

## What each part gains

Each is taken out by itself. The figures are geometric means of the ratios.

| without | five feeds | seven others |
| --- | --- | --- |
| nothing | 14.8 | 12.6 |
| A search for the cheapest tokens (any copy of 4 bytes is taken) | 10.4 | 9.1 |
| Narrow contexts, leaving the broad ones | 12.3 | 9.6 |
| A copy's first bytes as the context of its length | 12.9 | 10.6 |
| All digits counting as one in those contexts | 14.0 | 11.7 |
| The last copy's end as the name of a field | 14.1 | 11.4 |

## What lost

| option | result |
| --- | --- |
| No copies: each byte is a yes or no against a predicted one, with two mixed contexts. A throwaway prototype, which only summed prices. | 34.0, 14.8, 13.4, 4.9 and 10.2. It takes 1,400 steps an update at every tablet, where copies leave the work to the post. |
| The same tokens coded a bit at a time, as LZMA does ([patch](lost/binary-coder.patch)) | 11.7 on the mix, and 11.5 µs to expand. It landed first. With cold caches a tablet spent 0.9% of a core on it, more than compression saved. |
| Distances given as near a recent one | 1% in the prototype, for one more kind of token |
| Hashed contexts with no check for collisions | 10% less than with a table eight times the size. A tag byte for each context cured it. |
| Tables 16 times as large | 4% more, for 2.3 MB a block in every tablet's cache in place of 0.17 |
| 64 tries at each place, not 8 | 2% more, for twice the post's time. This is no part of the format, and can change. |

So the codec is within about 6% of what more time and memory would give it. A context mixer would go further, at a cost that tablets cannot pay.

## Heads

Names, counters and counts stay outside the stream, so an index or a search expands nothing. Lengths go inside it, as an end token. One head covers a run of
63 updates, and sits in the bytes that a packet has beyond its 1,024. A length of 2 bytes for each would have been 4% of the mix's 51 bytes, by arithmetic.

| publishers of the mix | ratio |
| --- | --- |
| One, or four in turns of 64 updates | 12.0 |
| Four, changing at each update | 10.5 |
| Fifty, changing at each update | 8.6 |
| A new key for each update | 8.8 |

The waiting room gives turns of several packets when the cut is tight, which is when this matters. A table of publishers for each block would mend the third row, but
then no packet's names could be read alone.

## Data that does not shrink

The first test for it compared a piece's bytes with a running histogram of all recent pieces. After text it took one piece of a photo in 100 for text. Long
pieces are now judged by their own repeats, and only short ones by their fellows'.

The first bound on the post's time was 5 MB of updates a second. Base64 noise shrinks by a quarter at 2.7 MB/s, so it never reached the bound, and a LAN fell from
16,000 updates a second to 2,350. Work follows the output, not the input, so the bound is now in packets.

## Reading backwards

A reader used to feed packets to an assembler in order. With several updates open at once that needs state for each, kept between reads. A node now starts at the packet where an
update ends and looks back. That keeps nothing but a cache of expanded blocks, needs no limit on open updates, and names the missing packet when it fails.
