# A refused report is published after a restart
- State: fixed
- Kind: wrong
- Case: `crews/refused-report-is-published-after-a-restart`
- Found by: a tester (a model), on real processes
- Test: `TestAReportIsRefusedOnlyIfNoRestartCanFindIt` in `internal/protocol/uplink`

A card dropped out after a report's file had its name. The removal failed too, which was ignored, and the answer was 507.

A report is now refused only if its file never got its name, or the removal is synced. Otherwise the answer is 504, "not known whether queued". The fix costs nothing.
