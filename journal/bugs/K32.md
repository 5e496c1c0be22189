# When churn keeps a river under the load, every tablet grows stale
- State: open
- Kind: promise
- Case: K32
- Found by: review
- Test: `TestARiverThatChurnKeepsUnderTheLoadIsStillWellUsed` in `internal/lab/sim` (fails under 85% of the crossing, and skips under 98%)

**How it shows.** Of ten simulated days with 800 tablets, churn and a noisy radio, two left the median tablet 15 and 26 s stale. Staleness counts from an update's first offer, so it includes the wait at the post.

**Cause.** The load was 300 packets/s, and churn had left the river's four crossings with [255 to 320 between them](../settled-links.md#stale-days-are-the-rivers) for minutes. The post then holds offers back, as `admission` requires.
Neither the size of the site nor the noise is needed for that.

| simulated days of 240 s, with churn and noise | the best links carry | the worst tablet gets | stale |
| --- | --- | --- | --- |
| 18 of 80 tablets, as drawn | 359 to 378 on four of the stalest | 299 to 300 on those | 0.4 to 4.9 s |
| One of 800 tablets, as drawn | 353 | 301 | 3.6 s |
| 40 tablets, with the river 45 m wider: seed 5 | 333 | 294 | 6 s |
| Seed 3 | 324 | 283 | 16 s |
| Seed 4 | 314 | 286 | 11 s |
| Seed 1 | 295 | 272 | 26 s |
| Seed 2 | 273 | 249 | 41 s |
| Seed 6 | 264 | 235 | 51 s |

On each of the last six the worst tablet got 89% or more of what was due on the best links, where a settled site is promised 85%.

**What no design avoids.** A river of 264 falls behind a load of 300 by 36 packets each second. After 220 s that is 7,900 packets, or 26 s of the load, under any design. On the second of the two stale days that least staleness was 17.8 s.

**Why it is open.** That does not account for all of it. The first day's least was 2.9 s. Coming near that takes all of the river: a queue that uses 95% of it is 10.3 s stale. The links that were held in the six runs above carried 90 to 97% of what the best would have, and the
stream used 95 to 98% of that. Both are past the promise, and I tuned neither.

The two days of 800 tablets were not run again, since their seeds were not recorded.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out churn. The least staleness above stands in for it.
