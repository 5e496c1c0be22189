# Tablets whose reports must go a longer way are Silent for a while
- State: open
- Kind: wrong
- Case: `detour-calls-working-tablets-silent`
- Found by: an independent tester (a model)
- Test: `TestTabletsWhoseReportsMustGoTheLongWayRoundAreNotSilent` in `internal/host/overview` (skips while it shows)

**How it shows.** In a ring of 30 at 5 updates a second, the post's neighbour dies. Then 12 to 14 working tablets are shown as Silent for up to 10 s.

**Cause.** Each relay of a slow stream holds a report for up to half a second. The post [allows for that when the pace falls](pause-in-the-stream-calls-far-tablets-silent.md), but not when a way grows.

**Why it is open.** Waiting for the longest way round would show every dead tablet late. Relays could pass on at once the first reports after a change of way. That was not tried.
