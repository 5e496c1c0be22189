# The metrics lacked figures of the status
- State: fixed
- Kind: promise
- Case: `record/metrics-lack-figures-of-the-status`
- Found by: an independent tester (a model)
- Test: `TestTheMetricsHaveTheStatusesOtherFigures` in `internal/api/httpapi`

**How it showed.** No metric had `live_stale_s` or `waiting_for`.

**Cause.** Fields had been added to the status alone.

**Fix.** Those have metrics now, as do `never_current`, `withheld`, `unanswered`, `awaited`, `revoked`, `highest_member` and the uptime.

**Cost.** None that was measured.
