# A crowd with poor group frames fetches a long history at under half of what its channel could carry
- State: open
- Kind: promise
- Case: campaign seed 2305843009274993994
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

**Why it is open.** A long `lateSpan` would let one slow lane hold up a reader everywhere else. The fetcher would have to know which lanes share a channel, and that is not built.
Nor would it be enough. Nine copies of 6,100 packets take 137 s of that channel, so they could end at 169 s at best. The checker reckons each tablet's time by the cell's whole air, and wants them by about 122 s. To meet that, the post would have had to admit less.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out shared channels and group frames.
