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

**Two more causes, traced and mended.**
- A new feeder began with every packet that it had gained of the block, up to 60 that its peer had. The waste also lowered its allowance, so each change held a tablet up for 2 s. `TestANewFeederSendsNoPacketThatTheLastOneHasBrought` in `internal/protocol/schedule/coded` guards that.
- The channel carries about 95, and a trickle ended at 100. So one lump made all tablets give up their feeders, and the site fell as low as 14%. A trickle that has filled its channel now ends only at 1.3 times that flow. `TestOnlyRoomOnTheChannelEndsATrickle` in `internal/protocol/admit` guards that. It costs a crowd whose feeders carry 100 to 130, and had lately been full, the chance to add a second way in.

Of seeds 21 to 48, three failed before. With the first fix and [changes of feeder](crowd-is-fed-by-its-slow-way-in.md), six did, and at least three of those by leaving the trickle. With both, three do: 21, 23 and 36, at 77 to 83%. So the count is no better.
In two other traces, tablets changed feeders on a still site, and the pace fell to between 47 and 66 for several seconds.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out shared channels and group frames.
