# `subscribe --json` held back a notice until the next update
- State: fixed
- Kind: promise
- Case: `idle-stream-holds-back-subscribes-notice`
- Found by: an independent tester (a model)
- Test: `TestANoticeDoesNotWaitForTheNextUpdate` in `cmd/tidecast`

**How it showed.** It had printed a thief's order, and crossed the branch. The stream was quiet, and 30 s later its output had no `branch` line. A `hole` line waited likewise.

**Cause.** The line was only queued, so that it would be saved with the next batch.

**Fix.** It is printed at once, and the place that it names is then saved. Printing alone was not enough: if the branch became the stream again, a rerun would go on past updates that the reader had been told to discard.

**Cost.** One more sync for each notice. It also [caused a bug](kill-after-a-notice-leaves-a-gap.md), which is fixed.
