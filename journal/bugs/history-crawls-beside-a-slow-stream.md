# On a shared channel, history came at two packets a second while the stream was slow
- State: fixed
- Kind: promise
- Case: seed 930043
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`, with the kept trials `history-beside-a-trickle` and 930043

**How it showed.** A tablet with a [short backlog](short-backlog-is-given-up-on-new-links.md) had slowed the post to 3 packets/s. It had 50 packets on order, and its two links of 40 each carried 2 frames a second.

**Cause.** Under a stream of less than 40 packets/s, a link that counts as shared [spaces its frames without data](slow-wifi-jams-the-site.md) by up to 0.45 s. Fetched packets travel as messages, and so counted as no data.
The more a tablet slowed the post to make room for its history, the less of it came. An idle site on one Wi-Fi channel had the same limit.

**Fix.** A link on which history waits is not spaced. The fetcher's windows already bound that queue.

To check it on channels that are really shared, one of nine nodes was off for 120 s and came back with a map. Each row is two seeds.

| channel, in frames/s | offered | p99 before | after |
| --- | --- | --- | --- |
| 86 | 5 | 0.5 and 1.7 s | 0.5 s |
| 86 | 300 | **88 and 83 s** | 3.7 and 3.3 s |
| 200 | 15 | 3.2 s (`admission` broken) and 2.1 s | 2.1 and 0.6 s |
| 430 | 20 | 0.7 and 0.9 s | 0.6 and 1.3 s |
| 860 | 30 | **6.9** and 0.4 s | 0.4 and 0.3 s |

**Cost.** History now takes its share of a slow channel from the live stream of the other tablets, as it does on a fast one. With a longer backlog they can then [miss `rate`](catching-up-crowds-a-slow-channel.md), as they already did when the scheduler brought it.
