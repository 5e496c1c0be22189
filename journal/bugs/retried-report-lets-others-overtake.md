# A retried report lets others overtake
- State: fixed
- Kind: wrong
- Case: `history/retried-report-lets-others-overtake`, `record1/lost-report-sent-again-lets-others-overtake`
- Found by: a tester (a model), on real processes
- Test: `TestARetryThatIsInTheLogVouchesForNoReportBeforeIt` in `internal/protocol/uplink`

A published report was queued again after a restart. The post found it in its log, and took that as proof that all before it were published too.

The tablet now [knows the retry](retry-after-a-restart-drops-a-newer-position.md). Since it may have lost its disk, the post also counts only a report that has had its turn there, in that run and term.
After a change of post, a report may need one more question.
