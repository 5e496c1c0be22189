# With no group frames, 200 tablets on one channel are 7 to 15 s late, and miss their rate
- State: open
- Kind: promise
- Case: N112
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestACrowdOfTwoHundredWithNoGroupFramesKeepsEveryPromise` and `TestNineThinRadiosWithNoGroupFramesKeepTheirRate` in `internal/lab/sim`, which skip while it shows

With no group frames, 200 tablets on one channel are 5 to 7 s late; radios of 30 packets/s are 5.2 s late, and nine of 43 get as little as 0.82.

At 89f110f the evidence was in journal/quiet-crowds.md, journal/one-queue-for-all-links.md.

It is worse than that. These are 200 simulated tablets, flat out on a channel of 863 packets/s, with group frames turned off. With them on, seed 1 keeps every promise.

| seed | share and p99 on 89f110f | now |
| --- | --- | --- |
| 0 | 0.60, 9.9 s | 0.25, 15.2 s |
| 1 | 0, 46 s | 0.73, 7.5 s |
| 2 | 0, 58 s | 0.68, 7.6 s |

Nine radios of 43 get 0.82 to 0.89 in their worst 20 s, on three seeds. Four radios of 30 get 0.85 to 0.96, and their delay was not measured.

**Two causes are mended.**

1. On seed 3 the post admitted 354 packets in its first second, while five tablets had linked and the channel looked empty. That is 82 s of the cut, and the seed got nothing in its worst 20 s. A post with 128 peers on its network now admits only what copies could carry until most of them have linked, for 8 s at most. `TestAPostWaitsForACrowdOfTwoHundredToLink` guards that.
2. News from such a crowd is 3 s old, and its gains come in lumps, so the trickle kept overrunning the channel. Once that is full, the post now moves its rate slowly, by what readers lack (`admit/throng.go`).

| share and p99 | seed 0 | seed 3 |
| --- | --- | --- |
| With neither | Not run | 0.00, 67 s |
| With the first | 0.48, 11.7 s | 0.63, 8.4 s |
| And steering to a queue of 0.3 s | 0.45, 1.2 s | 0.22, 4.2 s |
| To a queue of 0.8 s | 0.45, 13.4 s | 0.83, 3.7 s |
| To a lack of 0.7 packets | 0.90, 1.4 s | 0.61, 2.7 s |
| **To a lack of 0.35 s** | 0.86, 3.1 s | 0.73, 2.9 s |

The queue is a poor guide: it stays near 0.45 s until the channel is overrun. With 70 tablets the new rule was worse than the old, at 0.88 and 4.7 s for 1.00 and 2.0 s, and with 120 no better. So it starts at 128.

**Why it is open.** Seeds 0 and 1 keep every promise, and seeds 2 to 4 get 0.82, 0.73 and 0.66. Seeds 2 and 4 break `admission`, and 4 has a p99 of 9.4 s. The thin radios are as they were.

Three more ways of steering were tried on seeds 2 to 5, or 1 to 6. As it is, two of those six keep every promise, and the worst gets 0.74.

| steering | keep every promise | worst share |
| --- | --- | --- |
| To a lack of 0.55 s, rising by at most 3% | 3 of 6 | 0.54 |
| To 0.7 s, rising by 4% and falling by 10% | 2 of 4 | 0.52 |
| Braking when news grows older than it has been | 0 of 4 | 0.18 |

The channel collapses at about 4.7 a second and `rate` needs 3.7, while an overrun shows only after 10 s. None was kept.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out shared channels and group frames.
