# The checker let a delivered report vanish after any takeover, and excused much else
- State: fixed
- Kind: promise
- Case: N131, N132, N133, N137, N139, N149, N150, N153, part of N140, part of N141, part of N142, part of N143, part of N144, part of N145, part of N147, part of N156
- Found by: a reader (a model) of the checks at 89f110f
- Test: `TestADeliveredReportIsOwedAfterATakeoverWhileACopyIsInReach`, `TestATakeoverAloneExcusesNoHole`, `TestASpareThatNeverLedExcusesNoRecoveredMark`, `TestAPutMustBeAcceptedWhereTheSiteHasRoom` and `TestAStrandedBranchIsOwedWithOrWithoutASpare` in `internal/lab/check`

One time, from which the post "may have lacked some of the stream", served as the excuse for five things, and every change of post set it. A spare that lacks something can fetch it, so that was never a reason for a loss.
The checker now goes by what the disks hold. [The journal](../what-the-checker-excuses.md) has each allowance, and the words of the promises that grant N153. N133 went with [the forced terms](../heirs-of-a-panel.md). The changes for N139, N140, N142, N143 and N150 have no test of their own.

**Cost.** None to the product.
