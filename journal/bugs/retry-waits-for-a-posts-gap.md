# While a post fills a long gap, retries wait for it, and break `heard` and `rate`

- State: open
- Kind: promise
- Case: none
- Found by: the simulator
- Test: `test/open/remains/retry-waits-for-a-posts-gap.py`

**How it shows.** An emptied spare is promoted behind two links of 40 packets/s, and [leads while it fetches the log](../leading-with-a-gap.md). A retry of a position that was accepted long ago stays listed as waiting until 131 s, a minute after the promotion. That breaks `heard`, on one seed of four.
On all four the stream also stands still for 20 s or more after the site should have settled, which breaks `rate`. The script's run kept every promise on 7912c1fc, where the spare opened no term until it had the log.

**Cause of `rate`.** At the new post the feed starts again from update 1, under a key that the operator chose. That key may have been used anywhere in the log, so the post answers `unknown` until the whole gap has come, at 157 s.
The stream stands still for 75.1 s. On 7912c1fc it stood still for 76.7 s, but that wait began sooner and ended at 149 s.
The checker allows a post the time to fetch a long backlog, but only until its first acceptance (`postRefilled`). That is now at 82 s, when the post takes the old key's last 51 updates and the crews' reports. So the same wait is now judged.
In one run without that change of key, the stream never stood still after the promotion's 10 s. It still broke `rate`, with 82.7% of the cut from 146 to 166 s, which is not traced.

**Cause of `heard`.** Only the post's own list is late, and by 0.5 s. The report is retried at 72.9 s and shown from 81.2 s, and the five other nodes find it in their logs within a second.
The post cannot tell it from a new report until it has the first try, which is update 1,765 of 5,300. It fetches from the newest end, so that comes at 131.7 s, and the checker allows 50 s. On 7912c1fc, which fetched from the oldest end, the report left the list at 125 s.

**Why it stays.** Both answers depend on packets that the post lacks, and the links are full with those. Another order of fetching would only make other retries late.
Publishing the retry at once was tried, and it replaced later positions. Taking the key at once could publish old input twice. Not leading with a gap brings back hours with no order or SOS, which is worse.
A cure needs a holder of the gap to look the name up for the post, or to send its index first. The check was left as it is.
