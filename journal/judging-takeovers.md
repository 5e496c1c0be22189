# Judging takeovers

## The problem

The checker took the post from the scenario's `promote` events, and allowed a branch after any of them. Once a spare takes over by itself, no event says who the post is, and most promotions cannot branch.
Three things had to be judged from outside: who is the post, when a takeover is owed or needless, and when a branch is allowed.

## Who is the post

| Option | Verdict |
| --- | --- |
| The node whose status says so | A node that wrongly said "not the post" would escape `rate`. |
| The node to which the publisher has turned | The same, at one remove, since the publisher goes by status. |
| **The node that acknowledges an offer** | Chosen. It misses a change of post while nothing is offered, and then nothing is due. |

## When a branch is allowed

A branch needs a forced step, and only the node knows that it took one. The checker cannot see the panel either.

| Option | Verdict |
| --- | --- |
| Any promotion, or any split of 12 s | It is all that real processes show. In the simulator it would pass a broken panel in most trials, since most have one or the other. |
| The node's word that it forced a term | A node that forced at once would excuse itself. |
| **Both** | Chosen. The node's word can then only make the check stricter. |

Two wrong turns. I first asked for the occasion before the forced term. Seed 123 has them the other way round: a post that knows of no spare goes on without its panel in seconds, and a spare that is enrolled
afterwards opens a sure term on the old one. And one long split at first excused every later forced term, where it now excuses only those that it lasts through.

I also expected no update to come as recovered after a sure opening. But the old post's unmarked tail is still rescued when that post returns. Nobody has been told of those numbers, so the checker allows just that case.

## Aiming the faults

A change of panel takes 10 to 200 ms, so a fault at a random time almost never meets one. The scenario must still be fixed beforehand, since the checker derives the world from it.
So an aimed trial is rehearsed as it is drawn: the simulator runs until a bid or a new panel shows, and the next fault is written 0.1 to 300 ms later, against that panel's members. The result is an ordinary trial, which can be shrunk.

Planted bugs showed what the first version missed. These are the trials that caught each:

| Planted bug | Single faults, of 80 with spares | With the two below, of those aimed |
| --- | --- | --- |
| Any witness's receipt counts | 41 | not run |
| A poll does without two of the panel | 3 | 6 of 30 |
| A newcomer counts before it is seated | 2 | not run |
| A spare never bids | 1 | 4 of 30 |
| A wiped voter keeps its name | not run | 3 of 24 |
| A member is dropped though the rest lack a mark | 0 | not run |
| A candidate ignores word of a newer panel | 0 | not run |

One added fault lets the post go on with just two voters, stops it with one of them, and may wipe the other. The other kills whoever is the post some 10 s after the rest, which is when a hand-back is due.
Within 300 seeds that found a node that died as it bid, and left the site waiting for it for good.

The last two rows are left to the panel's model. A first wiped-voter bug, planted in the poll alone, was caught by no trial: the canvass checks the disk's name too.

## Figures

Each is one run. The publisher asks for the status four times a second, which is in these times.

| From the post's power loss to the next acceptance, flat out | |
| --- | --- |
| 800 tablets, while a takeover still waited for seats: `crews`, `river`, `spread`, and a `corridor` whose only spare is its last node | 3.5, 3.8, 4.5 and 5.0 s |
| The last two again, with the panel as it is now | 3.8 s each |
| Eight real processes at the cut's rate: a kill, a power cut, a freeze | 3.6, 3.5 and 3.6 s |
| 48 real processes with a real feed of 300 updates a second: a kill | 3.4 s |

An hour of 5% churn on 12 nodes had no takeover. Nor had an hour in which each of the post's four links was out for a third of the time, but for one: all four had just been out together, and two had been back in reach for 1.5 s at most.

The audit's first run at full load never got its hand-back. The post was a steady 290 packets behind, and had to stay within 256. It now goes by seconds, and the role came back some 40 s after each restart and 95 s after the thaw, once the post had caught up.

## Measured again for the fifth release

Each is one run on a new seed. No reader got a notice in the first three rows.

| run | result |
| --- | --- |
| 800 simulated tablets flat out, from a power loss to the next acceptance: `crews`, `river`, `spread`, `corridor` | 3.5, 3.25, 3.75 and 3.25 s |
| Eight real processes with `publish --follow`: a kill, a power cut and a freeze, on two seeds | 3.6 to 3.9 s. One seed [never had its last hand-back](bugs/hand-back-waits-for-a-long-backlog.md). |
| 48 real processes with each of two real feeds: a kill | 3.6 and 3.4 s, and every promise kept |
| An hour of 5% churn on 48 nodes | No takeover |
| An hour with each of the post's four links out for a third of the time | Four, each after all four had been out together for 2 to 2.5 s. The checker calls none needless. |
| The median time to accept at 100 packets/s on three sites of 48 | 91, 97 and 92 ms. cc24e33 took 95, 94 and 93. The second site's p99 rose from 141 to 156 ms. |
