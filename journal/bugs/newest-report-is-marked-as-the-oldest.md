# A crew's newest report was marked as older than any other
- State: fixed
- Kind: wrong
- Case: `crews4/newest-report-is-marked-as-the-oldest`
- Found by: an independent tester (a model)
- Test: `TestACrewsNewestReportIsNotMarkedAfterThePostRestarts` in `internal/lab/sim`

**How it showed.** The post restarted while a crew was cut off, and a neighbour brought that crew's newest report. It came as recovered with no origin, so a reader that followed the manual kept the older one. No release had this.

**Cause.** After any change of term the post could not tell whether a kept report had been passed, and marked it as if it had.

**Fix.** The post never marks a neighbour's copy, and the checker allows no such mark. It [takes the copy only if the log shows that it is next](../what-neighbours-keep.md#the-second-design-the-log-says-whose-turn-it-is).

**Cost.** [A copy that a later report has passed is not published](routine-report-has-one-copy.md). 89f110f lost it too.
