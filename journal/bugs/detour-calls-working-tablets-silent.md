# Tablets whose reports must go a longer way are Silent for a while
- State: fixed
- Kind: wrong
- Case: `detour-calls-working-tablets-silent`
- Found by: an independent tester (a model)
- Test: `TestTabletsWhoseReportsMustGoTheLongWayRoundAreNotSilent` in `internal/host/overview`

**How it showed.** In a ring of 30 at 5 updates a second, the post's neighbour dies. Then 12 to 14 working tablets are shown as Silent for up to 10 s.

**Cause.** Each relay of a slow stream holds a report for up to half a second. The post [allows for that when the pace falls](pause-in-the-stream-calls-far-tablets-silent.md), but not when a way grows.

**Fix.** A tablet is Silent only when no chain of reported links leads to it, so the time that its own reports take no longer counts. [The age of news](../the-age-of-news.md) has the design and its costs.
