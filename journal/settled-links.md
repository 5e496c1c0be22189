# Links that have settled, and nodes that stall

## Swaps a minute after a heal

A healed corridor of 120 made 0.10 link changes a node and minute in its judged time, which is the limit. A log of each swap showed that the post was draining its pile at the rate of the cut. Tablets
beyond the cut lagged by 0.3 to 0.45 s, and bid 7 to 15 packets a second for peers two to four hops away. The stream was flowing, and the gains went with the pile.

| option | that corridor | elsewhere |
| --- | --- | --- |
| No bids that only hasten a well-fed tablet | 0, but another corridor made 0.05 | A returning tablet took 9% longer to catch up |
| The same, and a bid must stand until it has forgone 30 packets | Not run | Under churn, 16% fewer changes but a quarter more time without a full cut |
| The margin grows from 4 to 16 over 48 s in which a node's links stand still | 0 in one build, and 0.07 in the next | With the deletions below, 1.4% less cut when flat out under 5% churn, on 270 sites |
| **The margin steps from 4 to 16 after 20 s of that** | 0.05 | 0.9% less there, which is within chance |

A node that is far behind could be spared the larger margin. On 18 fresh days that changed catch-up by 0.1%, so it is not.

With real packets on 15 sites of 60 flat out, the worst tablet got 0.87 of the bound on average, before and with the growing margin.

Eight churning corridors with real packets gave the worst tablet 247 packets a second, from 258, but one site differs by about 35 between any two builds. On 180 with the fluid stream the cut moved by 0.5 ± 2.5.

This makes such swaps rarer, and does not end them. A large gain still moves a settled node, as it must when the load rises.

## A node that stalls

Five real processes were frozen together for 4 s, as on a machine that swaps. On waking they dropped 13 to 20 of their 20 link ends before reading a frame, and took up to a second to link again.

A node can tell its own stall, since it looks at its links every 250 ms. It now counts no longer gap as silence, or against its root's beat. That alone still lost 8 to 16 ends: the first scan after the stall
lists nobody, and an idle link has been silent for up to 0.5 s anyway. So it also doubts its scans for 3.5 s. Stalls of 4 and 10 s then lost none.

A peer that stalls alone is still let go after 3.5 s of silence, or sooner if a scan misses it. Nothing tells that from a peer that has gone.

## Stale days are the river's

Two of ten days with churn and noise, on 800 tablets, were 15 and 26 s stale. I expected to find crossings that had been swapped away. But churn had left the four crossings with 255 to 320 packets a second between them for minutes,
under a load of 300. The same two rivers were then run with 60 tablets.

| p99 staleness, s | first day | second day |
| --- | --- | --- |
| The least that any design could have, over the pairs in reach | 2.9 | 17.8 |
| The same, over the links that were held | 2.9 | 18.0 |
| A queue that uses 95% of the river | 10.3 | 25.1 |
| Felt on 60 tablets | 10.2 | 29.4 |

On the first day every crossing was busy throughout, so the meter is not at fault either. The far bank gained 95% of what crossed, and each further 1% would save 1.5 s. With 800 tablets and a fluid stream, that day's links held 325 of the
river's 329. On four other days of 100 tablets, the choice of links added 0.08 to 0.30 s.

## Taking each rule away

The real `Chooser` ran with a fluid stream on 126 drawn sites. They were sites of 100 (still, flat out, churning and healed, on a perfect radio, a noisy one and one with no signal), working days of 160, tight trees and slow rivers.
A figure is given where the change was over twice its standard error, or is the largest that was seen. With some 400 comparisons, about 20 pass that bar by chance.

| rule taken away | what got worse | |
| --- | --- | --- |
| Bids for a short supply | A third more time without a full cut under churn; 2.6% of the cut flat out | Kept |
| The same, but judged by a node's own links alone | 11% more time without a full cut under churn | Kept |
| Keeping a slot for a vanished peer | A fifth more time without a full cut on working days | Kept |
| Hungry calls | Catch-up 11% longer | Kept |
| The weight for haste | Catch-up 9% longer; or 16% more changes, if only a held link loses it | Kept |
| The discount for a well-fed tablet | 10% more changes on working days | Kept |
| The toll | 0.5 changes a node and minute on trees, from none | Kept |
| Waiting for rivals | 5 to 8% more changes | Kept |
| Bounding a gain by the view | 4% more changes | Kept, since [real packets](choosing-links.md) showed much more |
| The squeeze | One more tablet left out in 20 trees | Kept |
| Filling at once after a loss | Catch-up 4% longer | Kept |
| The reverse: filling at every tick | Attached 0.4 s sooner, but 7% more changes, and the post's pile was three times as long | Not taken |
| Learning rates by signal | Nothing, since the first guess fits the emulated radio | Kept for other radios |
| Nine small rules at once, such as averaging the signal and checking a link at both ends | 1.6% of the cut flat out, and a longer pile; neither is sure | Kept, for a few lines each |
| Weighing a free slot by hops | Nothing. On ten sites of 800, one joined up later without any weight | Now one factor, for a peer out of view |
| Sorting the offers, and checking only 12 | Nothing | Deleted |

Repeating short, urgent messages was in doubt too. With real packets on a chain and a grid, at 5 and 20% loss, p99 was 8 to 57% longer without it in seven cases of eight. It costs up to 28% more frames on such a thin stream, and stays.

I had hoped to delete 400 lines this way. Nearly every rule was added for a fault, and still earns its place.
