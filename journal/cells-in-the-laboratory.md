# Cells, and a latency for each link

## The problem

The laboratory had one shared channel, for the whole site, and one latency. It could show neither a shelter ten hops from the post nor a satellite hop.
A run with a channel also used one core, since every sender wrote into one queue.

## What copies can carry

`rate` needs a cut. With one cell of everybody, that is the channel's rate over the number of tablets. A cell inside a mesh has *doors*: tablets with links out of it.

| Option | Verdict |
| --- | --- |
| Divide by the cell's tablets | Too low by the door that brings the stream: 108 in place of 123 for a cell of 8 on 863. With several doors it would excuse a poor run. |
| Credit each door with its links out | Too high. A link that leads onward brings nothing in. It is kept as the bound, where it costs no max-flow. |
| Feed the doors in turn, and let each join the source | Our first guess, and wrong on paper. Two doors joined outside by c need the greater of R and 2(R − c) copies. This gives 2R − c. |
| Give every door a whole copy, then take from each what the others can send it | Chosen. It matched a search of all families of disjoint sets on each of 300 drawn sites. |

Demand is convex in the rate and made of straight pieces, so secants from above reach the exact answer, where halving would need a max-flow for each door some thirty times.
Each cell is solved with the others taken as ordinary links. That can ask too much of two cells that lie side by side across one cut, and never too little.

## Group frames

They share the cell's queue, at a rate of their own. A hold is until the next beacon, and not a fixed delay, so held frames come as a burst and can overflow the queue.
With positions a cell changes nobody's reach. Making its nodes always hear each other would have put tunnels through a generated site, and nobody could have walked out.

## Several cores

Senders add to a channel under a lock, and between windows its new frames are sorted by sender. That is the order in which one worker made them.
A site of 40 on one channel gave the same `accepted.csv` and `links.csv`, byte for byte, as cc24e33 did on one core.

A window is the least latency of any pair plus the least air time. So a slow link costs the simulator nothing, and one very quick link shortens every window.

## Where the protocol stands

One run each, with cc24e33's protocol.

| Site | Load | Worst tablet | Copies could carry | Group frames could | p99 |
| --- | --- | --- | --- | --- | --- |
| `satellite-6` | flat out | 393 | 400 | | 2.2 s |
| `cells-48`, three cells of 8 | flat out | 127 | 123 | 400 | 2.2 s |
| One channel of 4,000 for 40 nodes | flat out | 88 | 101 | 3,920 | 1.9 s |
| As `cells-48`, with a grid of 500 and three cells of 100 | 300 | 0 | 9 | 400 | 183 s |

The second beats its cut because frames are charged by the byte. The last sends 10.3 frames for each delivery, and breaks `eventual`, `admission`, `rate` and `delay`:
see [its entry](bugs/crowd-stops-the-site.md).
