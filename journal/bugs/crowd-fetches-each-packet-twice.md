# A crowd with poor group frames is late with a long history
- State: open
- Kind: promise
- Case: campaign seeds 2305843009274993994 and 2305843009221794410
- Found by: the campaign
- Test: `test/open/links/crowd-fetches-each-packet-twice.py`

**How it shows.** Nine tablets share a channel of 400 packets/s, whose group frames do not pay. Their only way in is paused for 12 s during bursts. When the load ends at 32 s, each lacks 6,100 packets. They have them at 347 s, which breaks `eventual`. Nothing is lost.

**Cause.** The channel is full, but mostly of repeats. Over 100 s the nine were sent 380 packets a second, of which 230 had come before. So each gains 17 a second, where its share is 44.
A packet that is about 2 s late is ordered on another lane too (`lateSpan` in `ledger/fetch`). That is meant to get round a slow lane, but here all lanes share one channel, so the repeats only slow the rest.

| run | packets that came unwanted, beside 57,000 that were kept | all had everything at |
| --- | --- | --- |
| As it is | 70,824 | 347 s |
| With `lateSpan` at 21 s, and not 1.4 s | 17,639 | 202 s |
| With no group frames at all | Not counted | 382 s |

A later build took until 386 s for 6,300 packets. Now that a packet must be [later than the other lane would be](../nearest-first.md#late-packets), it takes until 283 s.

My first guess was that the tablets relied on the air, as in [another bug](poor-cell-recovers-slowly.md). In a trace, none did. The repeats may explain some of that bug's trials, but were not counted there.

**The repeats are mended.** A long `lateSpan` would let one slow lane hold up a reader everywhere else, so the fetcher is now told which links share a channel. Between two of those:

- A. A late packet is ordered again only after 5 s more.
- B. A relay takes back its own order for packets that a neighbour's order will bring.

| rules, in one run each | unwanted packets | the run ends at |
| --- | --- | --- |
| None | 55,690 | 292 s |
| A | 31,140 | 245 s |
| **A and B** | 11,184 | 188 s |
| The same, and only the fastest lane of a channel is used | 6,614 | 196 s |
| B, and no repeat until the first link has brought nothing for 2.8 s | 6,382 | 193 s |

On three other seeds, A and B took it from 263–310 s to 174–188 s. `TestACrowdOnOneChannelIsSentFewPacketsTwice` in `ledger/fetch` has 9% of repeats, and had 36%.
One lane gained nothing, and would idle a second channel that was taken for the first. I first chose the last row, but it sets no bound on the wait behind a link that the stream starves.
Campaign seed 2305843009223196802 has such readers. Of it and 14 other seeds, three broke `rate` before, two broke `admission` too with the last row, and one breaks `rate` now. Those counts are too small to rank them.

**The second seed** has six tablets that lack 52 s of their cut, and no group frames. Its repeats fell from 16,769 to under 4,000, beside about 20,000 that were wanted. It still breaks `admission`, `rate` and `delay`.
The post all but stops from 30 s to 80 s, as for a short backlog, and the crowd gains about 50 a second of its 67. On two other seeds that fetch little, the site gets 72% of its cut, so [the trickle](three-trials-are-slow.md) is a further cause.

**Why it is open.** Having no repeats is not enough. Nine copies of 6,100 packets take 137 s of that channel, so they could end at 169 s at best. The checker reckons each tablet's time by the cell's whole air, and wants them by about 122 s. To meet that, the post would have had to admit less.

In the first seed, 4,300 packets are accepted while the crowd is cut off. Nine copies of those alone take 97 s of the channel, and are due in about 82 s. The second gets 44% since [the trickle rises faster](trickle-rises-slowly-on-an-empty-channel.md), and got 25%.

**[The second seed is mended](post-races-ahead-of-a-crowd-that-is-cut-off.md),** and is a kept trial.

**The first is as it was, and its arithmetic has been checked by another reader (a model).** Each of nine tablets lacks 5,983 packets when the load ends, and the checker allows 60 s and twice 5,983 / 400, which is 90 s.
The channel carries at most 500 frames of that length a second, and a group frame takes the air of 20. So 53,847 copies need 108 s. They take 116.
The post cannot be asked to admit less either. It had heard that crowd for under 2 s, and any crowd that is away for long enough passes such a deadline: its backlog takes nine times as long as the checker reckons, and is allowed twice.
The promise itself sets no time, and every tablet gets everything. So what is left is the checker's deadline, which gives each tablet the whole air of its cell.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out shared channels and group frames.
