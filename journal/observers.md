# Observers

## The problem

Headquarters' node on a link of 256 kbit/s took a site of real nodes from 194 packets/s to under 12. `--min-rate` can free the site, but only by letting every slow tablet fall behind, boats included.

## How a node learns of it

The mark is a subject of the roster, as duty is. So the post's state carries it through takeovers and splits. But the node that must act on it is the one that is hours behind, and its neighbours must act too.

| option | result |
| --- | --- |
| Each tablet reads the state | Not built. Every tablet would need a table, and the observer's would be the last to be right. |
| A signed fact, as for `--min-rate` | Not built. It needs rules of its own for splits and revoked posts, which the state has already. Nor could it say which observers are needed just now. |
| **The post lists them in its pulse** | Chosen. A late tablet hears it with its first stamp, and a site with none sends no byte more. A pulse has room for eight. |

An observer then goes by a minimum rate that it can never reach, and leaves itself out of the worst values. Its neighbours leave out their queues to it. [Orders](orders-first.md) and the state came first already.

## A boat behind an observer

My first guess was that the boat could speak for itself, since its backlog passes through the observer anyway. These are simulated, flat out, with 2% loss:

| a boat whose only way is through headquarters | no mark | never waited for | **waited for while it is the only way** |
| --- | --- | --- | --- |
| p99 delay, behind 40 packets/s | 0.7 s | 3.0 s | 0.7 s |
| Share of the cut after 15 s away, behind 60 | 0.997 | 0 | 0.99 |

Without the observer's queue the post steers by the window alone. And a boat with a short backlog could not have it cleared, because the observer's link went to the observer's own readers.
So the post looks at the tablets' reported links each second, and counts any observer without which it would lose a tablet. No more can reach that boat than can reach the observer, so this costs the site only the observer's backlog.

The post also needs two other disks for each update. With too few other tablets it waits for the best linked observers. Waiting for all of them let a slow one hold up a site that had a fast one, in two of the first 300 trials.
A third had a boat with a read-only disk, so those no longer count.

## What the boats are owed

| the cut that the checker asks for | result |
| --- | --- |
| The least max-flow to a boat, over all links | Missed. With 200 of its own and 100 more through an observer, a boat got 193 of 294. The observer would have to spend its link on mixtures that it can never decode, and the scheduler does that only for a neighbour that lags. |
| The cut without the observers | Not built. It is 0 for a boat behind one, and half of today's in a ring. |
| **The best of leaving out any of them** | Chosen. It is never less than with no mark. In the first row's case it is 196. |

A second reader (a model) upheld this check, by reading.

Where an observer carries a part of a full cut, it can fall behind and catch up by turns. With 100 of its own and 70 through the observer, a boat got 134 of 137, with a p99 of 4.4 s in place of 1.1 s.

## On real nodes

Six processes ran in network namespaces on one busy machine, with token-bucket links and random updates of 1,000 bytes, flat out. One boat had 1,850 kbit/s, and headquarters 256. This is one run, with 20 or 40 s for each row.

| | the boat's packets/s | an order at headquarters |
| --- | --- | --- |
| No mark | 25 | |
| Marked, from 20 s after | 199 | 0.2 to 0.3 s |
| After the post was killed | 199 | 0.3 s |
| Headquarters back on an empty disk | 199 | 0.3 s |

A new value reached a new watcher of the state there in 5 s, while the node was 90 s behind.

## What else it showed

- With no post, crews' routine reports go in a link's spare frames, and an observer's backlog leaves none. That broke `heard`, so they now go first on a link to an observer.
- A witness must have the whole log. So a post that is left with one boat and an observer accepts nothing until the observer has caught up. Letting it vouch sooner would weaken every disk's receipt, so that stays. It broke `delay` in trial 2251799813685961, where the second boat was catching up too.
- A map at headquarters can starve a reader of history on a boat behind it, as [on any relay](bugs/relays-map-starves-the-tablet-behind-it.md).
