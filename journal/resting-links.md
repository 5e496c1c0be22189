# Resting the links that add nothing

## The problem

With every link sending, `steady` wasted 62% of its data frames and spent 2.9 frames a delivery. The goal was 10% and 2.0, with
no tree and no setting for the site.

## The choice

The receiver decides, from what arrives. Plain packets can only have come by links with room for the whole stream, so a node that
gets mostly plain packets is as good as the post, and one supplier is enough for it. Mixtures have crossed a narrow cut, and a link
that is 90% redundant may still carry the only copy of the other 10%. So with mixtures a link is rested only if it brought nothing
or has a twin, and never while the post is holding back.

I considered a distance vector of the widest path, which is loop-free by construction. It is a spanning tree under another name, and
would need its own repair. Here a wrong rest shows as a backlog, and the backlog undoes it.

## Tuning

`steady`, 800 nodes, after the first 15 or 20 s. *Swing* is the largest change in any tablet's delay; over 0.2 s it can cost a
20 s window more than 1%.

| rule | wasted | swing |
| --- | --- | --- |
| A sole supplier must have sent 90% of the stream | 5.9% | 0.29 s |
| Or have brought 60% of it first; a rest undone within 2 s backs off fourfold | 5.2% | 0.15 s |
| A stream counts as plain from 40%, not 70%, and a lead of 50% will do | 2.9% | 0.26 s |
| And invite all links after 60 ms of silence | 2.2% | 0.25 s |
| A lead of 10% will do for a link that sends everything | 2.0 to 2.2% | 0.26 to 0.29 s |

The fourth is the product. Its swings come from early wrong rests, which the back-off ends before the judged time.

Two equal neighbours that feed each other never sent 90% each, which is what the first rule missed. The second is safe because two
nodes cannot both get most packets first from each other.

## The start costs more than the rest

A run's figure covers all of it. Offers pile up for the 0.8 s before the first links, the post then goes over 364 packets/s to clear
them, no link has room, and the mesh floods for 4 s. That is six of `steady`'s eight points of waste. Opening at 0.65 of the post's best
link made the flood longer and gave 11.9%; opening at 1.0 threw `levee` 3 s behind. It opens at 0.8.

## What is left

`steady`'s share has little margin over 0.99: it was 0.989 to 0.995 over six runs of nearby versions. One cluster of tablets hangs on a link
of 311 packets/s, and its delay moves by 0.25 s. I guessed that mixtures sent after an invitation were to blame, since they cannot be read until
the block ends. An invited link now resumes with plain packets, which is sound, but the swing stayed.

## Thinning in place of resting

Beyond a narrow cut few links can be rested. I tried having each sender pass on only a share of its gains, raised by each useful mixture and
lowered by each wasted one. [lost/thinning.patch](lost/thinning.patch) applies to 7f320b8. Figures are frames a delivery in the judged time, below the cut.

| | flood site | `bridges`, 800 | `levee`, 120 | `mixed`, 60 |
| --- | --- | --- | --- | --- |
| Before | 1.73 | 1.38 | 1.60 | 1.89 |
| Reports after mixtures every 40 ms, not 10 | 1.54 | 1.30 | 1.19 | 1.69 |
| And thinning | 1.57 | 1.43 | 1.20 | 1.51 |
| And harder thinning | 1.53, with a p99 of 1.0 s for 0.56 | 1.38, 1.12 s for 0.76 | 1.20 | 1.39 |

I had expected the waste to be data. Where there is room it was mostly reports, so they are now quick only while the post is holding back. Thinning
helped on one site in four, and lost.

## A backlog that moved

After churn, one region of `churn` lived on 295 packets/s for 40 s and fell a second behind, beside resting links that had the rest. A tablet timed how long a
neighbour stayed ahead *in its oldest block*, and it finished that block every 0.2 s. It now times the neighbour's newest whole block: p99 1.19 s to 0.54 s.
