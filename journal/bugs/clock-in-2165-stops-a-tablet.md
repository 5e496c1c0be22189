# A time of day past 2157 made the node's own clock leap
- State: fixed
- Kind: hang
- Case: `runbook/clock-in-2165-stops-a-tablet`
- Found by: an independent tester (a model)
- Test: `TestNoTimeOfDayMovesTheClock` in `internal/host/clock`

Go drops a time's monotonic reading after the year 2157. The node's clock leapt 138 years and came back, so deadlines set meanwhile never came.

The clock now reads the runtime's monotonic counter itself. `time.Since` would have mended the case, but not a node that starts while the date is wrong. The time of day only
hints that the device may have slept. The test sets the date through a new seam, so it cannot run on the old code; the case failed there, and passes now. No cost.
