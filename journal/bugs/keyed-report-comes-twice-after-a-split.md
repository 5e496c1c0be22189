# A keyed report came twice after a split
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAKeyedReportThatBothSidesOfASplitAcceptedIsReadOnce` in `internal/api/httpapi`

**How it showed.** In 1 of 28 recorded trials, a report was accepted on the losing side. Its tablet restarted, the client sent it again under its key, and the winner accepted that. The first was then recovered too.

**Cause.** The restarted tablet gave the retry a new time of sending. That is in the label, so the post took the two for different updates.

**Fix.** It is the same kind as [a retried put](retried-put-after-a-branch.md): a report's publisher already stands for its content. One rule now covers both, and the second is logged as an echo.

**Not taken.** Having the tablet look up the first time. It cannot if it has lost its disk.

**Cost.** Readers get one empty update. The simulator's crews never send a report again, so only real nodes test this.
