# A slow Wi-Fi was taken for the post's own radio, and tablets were late
- State: fixed
- Kind: promise
- Case: `radio/wifi-with-a-queue-per-station-is-late`, `radio/slow-spell-keeps-a-channel-late`
- Found by: an independent tester (a model)
- Test: `TestASlowChannelWithAQueueForEachNodeKeepsRateAndDelay` in `internal/lab/sim`

**How it showed.** Seven nodes shared a channel of 1 Mbit/s. Each queued its own frames and they took turns, as Wi-Fi stations do. Tablets were 12 to 22 s behind, and got 3 to 11 updates a second of 14.
In the second case, the nodes had slow radios of their own for 40 s, and then shared a channel with one queue. A minute later, the p99 was 6 to 26 s.

**Cause.** Both came from a fix for [slow radios](slow-radios-all-feed-from-the-post.md), which was never released. It assumed that a channel holds up frames and their acks alike. If they differed, a node took the queue for its radio's own,
and turned [the trickle](slow-wifi-jams-the-site.md) off for ten minutes. But the two ways are alike only with one queue for everybody, which was the only channel that the simulator had. So 80 simulated runs misread nothing.
With a queue for each station, the post's frames wait and the tablets' acks hardly do. In the second case the reading was right, and nothing cleared it when the links changed.

**Fix.** That rule is undone. The simulator can now give each node a queue of its own on one channel, and the test failed under all four of its seeds with the rule. The second case has no test of its own, since the ten minutes went with the rule.

| | with the rule | without |
| --- | --- | --- |
| The first case, real | 10 to 12 a second, 8.8 s late, in one more run | 12 to 13 within 2.6 s, in three runs |
| The second case, real | 8 to 12 a second, in the tester's three runs | 12.6 with a p99 of 2.7 s, in one run |
| Five simulated channels of 0.6 to 2.5 Mbit/s, eight seeds each | 0.69 to 0.96 of the share, and 14 runs over 5 s late | 0.89 to 1.01, and none late |

The leap when a trickle ends is kept. Undoing it too made no difference in the real runs, and left one of the 40 simulated ones late.

**Cost.** Sites whose nodes each have a slow radio can again get under a third of what they could carry. One Wi-Fi for everybody is the more common site, and there the tablets were late as well as slow.
