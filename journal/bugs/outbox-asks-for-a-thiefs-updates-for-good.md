# `outbox` asked for a thief's updates to be published, though it had lost nothing
- State: fixed
- Kind: wrong
- Case: `reports/outbox-asks-for-a-thiefs-updates-for-good`
- Found by: a tester (a model)
- Test: `TestAThiefsTermIsNotAskedForWhenALaterReportHasReplacedAllThatItHad`

**How it showed.** A crew sent two positions through a stolen spare. The later was published again, and its outbox still asked for `tidecast republish`.

**Cause.** It counted a report that a later one had replaced.

**Fix.** It counts only those that are lost. Those it still names after a dismissal, since they are not in the stream.

**What it cost.** Nothing.
