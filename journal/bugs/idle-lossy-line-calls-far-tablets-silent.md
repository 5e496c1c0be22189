# Far tablets of an idle, lossy site are Silent for moments
- State: fixed
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestFarTabletsOfAnIdleLossyLineAreNotSilent` in `internal/host/overview`

**How it showed.** Simulated lines of 12 to 80 nodes ran under five loads, and were watched for 90 s. Working tablets were shown as Silent in none of 30 runs with no loss. They were in 6 of 30 with 5% loss, on lines of 40 or more,
and in 11 of 30 with 15%, on lines of 16 or more. It needs no change of pace: a stream that is idle throughout shows it. It has not been tried on real processes.

**Cause.** It has not been traced. Probably a lost report waits for a later heartbeat and then misses a relay's batch, and over many hops these waits vary by more than the post's patience.
It is not that relays drop reports after a break: with that rule taken out, the same idle runs failed.

**Fix.** A tablet is Silent only when no chain of reported links leads to it, so the time that its own reports take no longer counts. [The age of news](../the-age-of-news.md) has the design and its costs.
