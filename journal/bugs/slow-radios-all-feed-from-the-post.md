# Tablets with a slow radio each all take the stream from the post
- State: fixed
- Kind: promise
- Case: `mesh/slow-radios-all-feed-from-the-post`
- Found by: an independent tester (a model)
- Test: `TestTabletsWithSlowRadiosOfTheirOwnPassTheStreamOn` in `internal/lab/sim`

**How it shows.** Five nodes each have a radio of 500 kbit/s, and share no air. They get 14 to 16 updates a second of about 45. The third release got 26 to 35, and the code without the trickle got 40 in one run.

**Cause.** It came with [the trickle](slow-wifi-jams-the-site.md). A queue in a node's own radio passes for a full channel, so every tablet picks the post as its feeder, and the post sends each packet four times.

**Why the trickle is kept.** Without it a shared channel of 1 Mbit/s gave 2 to 6 a second of 11, up to 21 s late, which is worse.

**A fix that was undone.** A channel with one queue holds up frames and their acks alike. In a trickle over radios of their own, the post's frames wait and the tablets' do not. So while its channel seemed full, each link compared the two ways.
If one waited over 60 ms and four times as long as the other, for 16 acks in a row, the node took the queue for a radio's own for ten minutes. Five real runs gave 34 to 43. Sixteen simulated ones gave 26 to 42
with a median of 41, against 11 to 42 with a median of 14.

The slow runs had a second cause. The governor took what the trickle had carried for the cut, and then climbed by one a second in every ten. It now leaps to twice that when a trickle ends.
Of 40 simulated runs, 14 had a window of 20 s under 30 a second. With the rule and the leap, the worst was 36. Four real runs gave 39 to 47, and four at 300 kbit/s gave 23 to 26 of about 27. Five shared channels were no worse, in 120 runs.
Starting the search again with no leap left 12 under 30, and a leap to the sum of the post's links left two.

**What failed.** Each of these passed the slow channel's test, and only a sweep of 10 to 16 seeds showed its harm.

| rule | own radios, updates a second | shared channels |
| --- | --- | --- |
| Averages over all of a node's links | 20 to 42: a tablet's idle links hid the one to the post | Not tried |
| One link's way back against the node's average way out | 36 to 42 | 18 runs of 30 kept their promises, against 30. The two averages covered different times. |
| One link's two ways | 29 to 43 | 21 runs of 72 were misread. A link that is made behind a queue takes part of it for its floor. |
| The same, allowing for the least round trip, and for 16 acks in a row | 27 to 42 | 1 run of 80 misread, at a wait of 31 ms |
| The same, from 60 ms | 26 to 42 | None of 80 |

A chain of feeders was not built. It would cost a shared channel a queue's wait at every hop.

**Why it stayed open.** The rule that compared the two ways [made a real Wi-Fi late](wifi-with-a-queue-per-station-is-late.md), where each station has its own queue, and was undone. The leap is kept, but alone it is not enough: the worst of eight simulated runs
gets 13 a second, and five real ones got 12, 19, 20, 27 and 45. Even with the rule, four nodes with radios of 350 kbit/s had a window under 85% in about half of their runs, since each node had to find out for itself.

The undoing made the test's site of five nodes skip, where it had passed, and took its site of four from 20.0 a second to 13.7. The test still fails under what the post alone could send.

**Fix.** The post sees that acks never wait behind a frame, has all tablets give up their feeders, and takes them back unless that pays. [The entry on slow radios](../one-queue-for-all-links.md) has the figures.
