# `subscribe` left a gap if it was killed just after a notice
- State: fixed
- Kind: wrong
- Case: `kill-after-a-notice-leaves-a-gap`
- Found by: an independent tester (a model)
- Test: `TestARunThatDiedAsItCrossedABranchIsFinishedByTheNext` in `cmd/tidecast`

**How it showed.** It was killed between printing a `branch` line and saving its place, and the old side then won. The file read 1 to 6, back to 1, and 7, so its reader lost five accepted updates.

**Cause.** [My fix for the idle stream](idle-stream-holds-back-subscribes-notice.md) printed the notice without first saying so in the cursor file, as is done for updates. I had seen the window, and wrongly judged it no wider than before.

**Fix.** The cursor file has the notice before that is printed. The next run prints it and goes back, before it asks the node anything.

**What was weighed.** Saving the new place first would lose the notice at a kill. I first saved only the place, and asked the node first so as not to lose its `void`. That left [two](second-notice-cancels-the-owed-one.md) [more](idle-stream-holds-back-the-owed-notice.md) bugs.

**Cost.** One more sync for each notice. After a kill, a notice can come twice.
