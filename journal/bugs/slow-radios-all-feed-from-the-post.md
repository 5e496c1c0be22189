# Tablets with a slow radio each all take the stream from the post
- State: fixed
- Kind: promise
- Case: `mesh/slow-radios-all-feed-from-the-post`
- Found by: an independent tester (a model)
- Test: `TestTabletsWithSlowRadiosOfTheirOwnPassTheStreamOn` in `internal/lab/sim`

**How it showed.** Five nodes each have a radio of 500 kbit/s, and share no air. They got 14 to 16 updates a second of about 45. The third release got 26 to 35, and the code without the trickle got 40 in one run.

**Cause.** It came with [the trickle](slow-wifi-jams-the-site.md). A queue in a node's own radio passed for a full channel, so every tablet picked the post as its feeder, and the post sent each packet four times.

**Why the trickle is kept.** Without it a shared channel of 1 Mbit/s gave 2 to 6 a second of 11, up to 21 s late, which is worse.

**Fix.** A channel holds up frames and their acks alike. In a trickle over radios of their own, the post's frames wait and the tablets' do not. So while its channel seems full, each link compares the two ways.
If one waits over 60 ms and four times as long as the other, for 16 acks in a row, the node takes the queue for a radio's own for ten minutes. Five real runs gave 34 to 43. Sixteen simulated ones gave 26 to 42
with a median of 41, against 11 to 42 with a median of 14.

**What failed.** Each of these passed the slow channel's test, and only a sweep of 10 to 16 seeds showed its harm.

| rule | own radios, updates a second | shared channels |
| --- | --- | --- |
| Averages over all of a node's links | 20 to 42: a tablet's idle links hid the one to the post | Not tried |
| One link's way back against the node's average way out | 36 to 42 | 18 runs of 30 kept their promises, against 30. The two averages covered different times. |
| One link's two ways | 29 to 43 | 21 runs of 72 were misread. A link that is made behind a queue takes part of it for its floor. |
| The same, allowing for the least round trip, and for 16 acks in a row | 27 to 42 | 1 run of 80 misread, at a wait of 31 ms |
| The same, from 60 ms | 26 to 42 | None of 80 |

A chain of feeders was not built. It would cost a shared channel a queue's wait at every hop.

**Cost.** Such a site still tries the trickle for some seconds, and may again every ten minutes. Three simulated runs of 16 got only 26 to 30 in their second minute. A node on a full channel that also has
a thin, busy line elsewhere may take no feeder.
