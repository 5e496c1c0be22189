# One frame for a crowd

## The problem

Each tablet on a shared Wi-Fi was sent its own copy. On 10 Mbit/s, real nodes got 54 updates of 1 KB a second among 16, 11 among 48, and none among 100.
The post follows the slowest tablet, so one shelter stopped the site. [Overhearing](../docs/design/overhearing.md) describes what was built.

The channel carries 1,101 group frames a second. If each tablet misses 5%, the unluckiest of 16 needs about 7 spares for a block of 64, and of 100 about 9.
So the most that blocks of 64 allow is about 990 and 970 updates a second, with no other frame on the air.

## The options

Only the last of each row was built. The others were weighed on paper, but for the first, of which there was a rough prototype.

| question | passed over | chosen |
| --- | --- | --- |
| What is spoken? | One link's data, paced by that link. The prototype got 827 among 16 and 520 among 48. But its speaker needs the whole stream, which no tablet has when a shelter hangs on three thin links. Named speakers would form a tree. | Whatever a node gains from outside the group, above the level that the air has carried. Election, takeover and sharing between thin links are then one rule. |
| Who makes good a loss? | Links alone: 249 among 16 in the prototype. Spares alone: a frame that a full queue drops is lost to all, and costs a copy each. | Spares, then pleas for a count of spares, then links. |
| Does it pay? | Try it for 10 s and compare rates. A crowd needs half a minute to regain its pace after a bad try. | Time a train of each kind first. |
| Whose key? | One for each speaker, signed. Every listener would hold it, so the signature proves nothing of a frame, and each takeover would wait for a key. | One for the group, tied to the set of revocations. |

## Results

Real nodes in network namespaces, by `go -C bench run ./crowd`, with 5% of group frames missed. Each figure is one run.

| site | before | now | worst p99 | [tuned NORM](crowds-against-norm.md) |
| --- | --- | --- | --- | --- |
| 16 tablets | 54 | 944, 892 | 0.5 s | 1,050 |
| 48 | 11 | 907; 713 on a busy machine | 0.5 s | 1,020 |
| 100 | 0 | 785 on a busy machine; 447 on an overloaded one | 0.6 s | 990 |
| Three cells of 16 in a row | 31 to 56 | 488, 400 | 4.3 s | 465 |
| 16, one deaf | | 480 | 0.5 s | |
| 16, all deaf | | 51 | 2.5 s | |
| 16, group frames held for 300 ms | | 215 | 1.8 s | |
| 16, at twenty times the cost | | 56 | 3.2 s | |
| 48 and 100, offered 10 a second | | 10 | 0.44 and 0.59 s from the offer | |

Other delays count from the post's own reader. So one cell gets 79 to 90% of NORM's rate, and a row of cells about the same as NORM. The links between those cells were 77 to 88% full.
In the simulator, `cells-800` keeps every promise at 300 a second, with a p99 of 1.3 s, after each of its three cells of 100 has lost two ways in.

No real access point was tried.

## What each change gained

These are simulated, on one seed unless stated.

| change | before | after |
| --- | --- | --- |
| Group frames, 4, 16 and 48 tablets | 246, 51, 17 | 910, 870, 579 |
| The same for 30 tablets ten hops out, offered 300: by one link, and by three of 110 | 29, 21 | 293, 291 |
| [Quiet crowds](quiet-crowds.md) underneath, 48 tablets, with the next row | 579 | 787 |
| Aiming for half of a short queue, with pleas for blocks from before the start; a queue of 10 | 48 | 858 |
| Links between listeners speak a quarter as often; 16 and 48 | 902, 796 | 932, 837 |
| Timing a held batch by its last frame; held for 100 ms | 225 | 745 |
| Giving way to another speaker; group frames for 200 updates, three ways in | 313 | under 300 |

## What failed

- **Speaking first and measuring later.** With 4 tablets and group frames at twenty times the cost, a few seconds of that left 22 updates a second a minute later. The post also went on counting
  itself a listener after it fell silent. Now few trains must show a wide margin, and a speaker says farewell.
- **Trusting a train.** A busy listener reads a train all at once, which looked like a million frames a second. The speaker then had no pace at all. That is the likeliest cause of one real run of 48 that fell to 25 a second.
  A train's rate now counts only up to twice what listeners have really got, or 1,000.
- **Leaving old blocks to the links.** After an outage of 3 s all 48 asked their neighbours for the same 2,000 packets. Those copies jammed the channel, and the post's window was full, so no news came to show that the air was back.
  Listeners now plead for such blocks, and a speaker says how far it has got even with no news. The crowd is current 9 s after the outage.
- **Doubling the gap between trials through an outage.** Speech could resume as long after the outage as that had lasted, and the pile at the post then broke `admission`. Trials now stay a few seconds apart.
- **Answering every plea.** Speakers that held no more than the pleader sent useless spares for seconds. A plea now carries its sender's rank.
- **Capping the rate by the lull between batches.** Frames that are held for 300 ms overflow a queue of 100, and over a quarter are dropped. The cap changed nothing, and was taken out.
- **A gentler pace** (25 ms and 0.6 s, for 20 ms and 0.3 s) changed nothing measurable. The dips that it was meant for came with new links, which the chooser sought for a lag that no link in the cell could mend.

## The checker

Two checks assumed copies, and could not be met once a site went far faster than those.

- `admission` turned a backlog into seconds by the rate of copies, so at 870 a second a lag of 0.4 s counted as over 5. Where the post accepts over 1.3 times that rate, it now uses the accepted rate, up to what group frames could carry.
- A tablet's max-flow ignored its cell's air. One that lacked 5,900 packets behind a channel of 86 a second was owed them within a minute. Its max-flow is now at most that air and its other links.

The campaign's cells charge by the byte. With an ack as dear as a packet, 13 of 120 such trials failed, and 6 of the 8 that were replayed failed with no group frames too.
In those that were traced, a cell of ten tablets jammed on its links' own frames. The one that was run again passes with quiet crowds.
