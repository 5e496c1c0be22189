# A late report from a run that its sender has forgotten takes its subject
- State: fixed
- Kind: wrong
- Case: none
- Found by: review
- Test: `TestAReportOfAForgottenRunCannotKeepItsSubject` in `internal/lab/sim`

A report's [rank](../reports-in-their-senders-order.md) named its sender's last eight runs that sent a report with a subject. Two reports that did not name each other's run went by their places in the stream.
That is wrong if the older comes later, as from a neighbour that was away. It needs an emptied or restored disk between the two, or eight such runs.

The sender now watches its own subjects, and [restates](../../docs/design/reports.md#order) the newer report in a marked copy. The older one holds the subject until that arrives.

**What no system can decide without a clock.** The disk was lost between the two, and the newer one's run has ended too.
Take a copy of a disk. Run A starts from it out of the post's reach, leaves a report with a neighbour, and stops. Run B starts from the same copy, and leaves one with another neighbour.
Now swap A and B in time, and in both cases go on from B's disk. Every disk and message is the same, and the right answer is the opposite. So only a run that still lives can say that it is the later.

A second reader upholds this for two runs that learned nothing which orders them. The names of runs are random, and a tablet's clock may be wrong. [A logical clock has since replaced the list](order-of-two-runs-is-not-always-kept.md).
