# Raising the weakest cut

Flat out, the links that tablets chose carried too little, and less as the site grew. With a fluid stream, 800 tablets held 0.84 of what the checker finds on an even site, and 600 on a corridor of 24 km held 0.45.

There were two causes. On wide sites the cut was one tablet's own four links: lots had given it slow ones, and prices froze them. On a long corridor there were dozens of narrow cuts, and a lag shows only the narrowest.
So they were mended one at a time.

## Method

The real `Chooser` ran on the emulated air with a fluid stream (`mesh_test.go`). A *share* is the cut held from 60 to 85 s, over that of the checker's search with less work than usual. *Changes* are per node and minute in that time.
Most figures are means of only two to eight seeds, and runs diverge after any change, so a difference under 0.03 means little. The fluid leaves out what the scheduler loses, which is 2 to 5% more.

## The design

Prices were packets a second, weighted in four tiers and added up over both ends. But the stream gets the least cut, and not a sum. So a price is now the cut that would be left, and a bid is the cut to be widened.
That is the checker's own test for progress, and every node can apply it at once. The tiers, their discounts, the hysteresis and the special path for the limiting cut all went. [The design page](../docs/design/links.md) has the rules.
The package is no shorter: it grew by about 150 lines.

| Site, on four seeds not tuned on | Share, mean and worst | Changes |
| --- | --- | --- |
| Even, 300 | 1.00, 0.99 | 0 |
| Corridor, 300 | 0.99, 0.96 | 0 |
| Shelter, 300 | 0.97, 0.92 | 0 |
| Crews, 300 | 0.93, **0.71** | 0 |
| Corridor of 8 km, 200 | 0.94, 0.90 | 0 |
| Even, 100 | 0.97, 0.91 | 0 |
| Crews, 100 | 0.98, 0.95 | 0 |

These are single runs with real packets, flat out. Here the share is the worst tablet's rate over the cut found. The first row is from a build with an older governor and scheduler.

| Site, and seed | Share | Cut held, of that found | Changes |
| --- | --- | --- | --- |
| Even, 800; 31 | 0.98 | 1,088 of 1,089 | 0 |
| River, 800; 41 | 0.97 | 391 of 391 | 0 |
| Shelter, 800; 41 | 0.94 | 1,126 of 1,166 | 0 |
| Crews, 800; 41 | 0.91 | 483 of 522 | 0 |
| Corridor, 800; 41 | **0.87** | 1,111 of 1,111 | 0 |
| Even, 3,000; 1 | 0.89, from 0.65 | 1,138 of 1,170 | 0 |
| Corridor of 24 km, 600; 1 | 0.88, from 0.65 | 649 of 720, from 656 of 773 | 0 |
| The same; 41 | **0.65**, with [promises broken](bugs/long-corridor-misses-its-rate.md) | 825 of 913 | **0.28** |

On the long corridor's first seed the links are no better than before. The gain is in their use, and the checker found less: against 773 the share is 0.82.

## What each part gains

| Part | Without | With |
| --- | --- | --- |
| Lots only for members of a crew | 0.96 and 0.14 changes, on even sites | 1.00 and 0.02. Crews still join up in 3 s in the test, but one drawn site takes 5.5 s, from 1.5. |
| Crediting a far end with its own next swap | A mean cut of 1,004 on even sites | 1,058 |
| Keeping a link with no sure way round from a mere reserve | 0.89 on crews, and 1.00 on shelters | 0.93 and 0.97 |
| A fourth hop in the view, where under 64 are in reach | 0.92 on long corridors | 0.97 |
| With no signal, only the fastest links make two tablets "stand together" | 0.77 on 16 scattered nodes | 0.94 |

The third row fits our guess at why an earlier prototype lost on crews. With the rim joined up, a slow link between crews looks spare, and is sold to lift a cut that limits nothing. It is a trade, and we took the better worst case.

Under churn, on a valley of 200 with a shift returning and a blackout, we measured the mean of each second's cut:

| | Cut |
| --- | --- |
| Before | 417 |
| Calling full peers when short, a reserve of 2.5 times the stream, and no lots once it has run | 498 |
| The new prices too | 497 |
| Keeping no slot for a lost peer, unless it is rare or the view is whole | 562 |
| Letting in a caller whose beacon has yet to show its need | 571. Not taken, since where beacons are stale any call would cost a link. |

On three other seeds the whole gave 555, from 440, for 9.0 changes in place of 7.3.

## What failed

| Tried | Result |
| --- | --- |
| Bidding for any cut between a node and a peer in view | 0.78 to 0.83, with up to 4 changes. Near the rim the view lacks links, so it showed cuts of 200 under a stream of 1,000. |
| The same, only for cuts within a tenth of the stream | 0.87 against 0.91 on long corridors, with 0.6 changes |
| Trusting a view by its size | Under 42 nodes gave 0.95 on even sites and 0.92 on long ones. Under 55 gave 0.84 and 0.95. |
| Lots for the last slot only | Crews were not joined widely enough after 3 s. |
| Letting only the bidder count on the new link | 0.92 against 0.95 |
| Unsettling a node whenever the stream has grown by half, however slowly | 0.8 changes, since that came at 60 s |

A beacon's price is the least for any caller, so a call on the strength of it can be refused. A lone tablet then called the same hub for ever, and never bid. It now bids after a refusal.

## What is left

Where two or three tablets are the only way between two crews, they must part from each other and split their slots evenly between the sides. That takes several swaps at once, and they tug until the toll stops them.
Two such sites hold 0.71 and 0.77, against 0.63 and 0.78 before. A slower toll, no charge for lost rate, and trusting only the view after a few swaps gave 0.62 to 0.93 in six mixes, and none helped both.

## Kept trials that are marginal

A node with a slot for everyone dials them all at once, so its lots decide only how its ports are numbered. Without those lots, four kept trials each failed in some build, though none has any choice of links.

| Trial | What went wrong |
| --- | --- |
| `7541277` | A tablet that fetched shed history gained nothing for 20 s. It was not traced, and four other seeds pass. |
| `930043-seed-801` | The post did not slow for a backlog in time. That is mended. |
| `7742949` | The post leapt twice to 400 over a cut of 40, and a backlog then did not shrink. It also leaps when the trial passes. |
| `storms-on-a-far-tight-site` | A storm's first block took 4 to 5 s, as in [the known issue](bugs/K31.md). |

Such nodes therefore still draw lots. That mends nothing: it leaves those trials the order in which they happen to pass.
