# A crowd on a full channel misses its rate when it changes a link

- State: open
- Kind: promise
- Case: its test
- Found by: the campaign's seed 2305843009305695778
- Test: `test/open/links/new-link-slows-a-trickling-crowd.py`

**How it shows.** Eleven of 17 nodes share a channel, whose cut is 95 packets/s, and 100 are offered. The trial got 53% of that. It now passes on its own seed by luck: 8 of 48 other seeds break `rate`, with 41 to 85%, and one breaks `admission`.

**Cause.** Only seed 16 was traced. The post trickles, so each tablet has one feeder. At 81 s, on a still site, one link is made and another let go. Four tablets then gain under 40 packets/s for 7 s, while the channel is nearly idle.
The post follows them down to 13 a second. A trickle rises by only 9% a second, so it takes 20 s to come back.
The likely reason for the slow feeder is that a new link in a crowd starts from a small part of its node's share.

The bidders were the tablets that bring the stream in. Their signs of a full channel lapse now and then, and they then swapped one link of the crowd for another.

**Mended in part.** A tablet that has a link in such a crowd [bids for no other there](crowd-never-takes-a-faster-way-in.md). Seeds 1 to 20 failed 7 times before, and none does now.

**Why it is open.** Of seeds 21 to 48, two still fail: 43 with 79% and a p99 of 6.8 s, and 46 with 5.3 s. They have not been traced, and a trickle still rises slowly. With today's timing, the two that fail of 48 are 22 and 36.
