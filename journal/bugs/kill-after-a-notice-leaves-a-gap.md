# `subscribe` left a gap if it was killed just after a notice
- State: fixed
- Kind: wrong
- Case: `kill-after-a-notice-leaves-a-gap`
- Found by: an independent tester (a model)
- Test: `TestARunThatDiedAsItCrossedABranchIsFinishedByTheNext` in `cmd/tidecast`

**How it showed.** It was killed between printing a `branch` line and saving its place, and the old side then won. The file read 1 to 6, back to 1, and 7, so its reader lost five accepted updates.

**Cause.** [My fix for the idle stream](idle-stream-holds-back-subscribes-notice.md) printed the notice without first saying so in the cursor file, as is done for updates. I had seen the window, and wrongly judged it no wider than before.

**Fix.** The file says where the notice goes back to, before that is printed. If the next run gets no notice from the node, it prints one itself and goes back.

**What was weighed.** Saving the new place first would lose the notice at a kill. Going back at once on the next start would lose the node's `void`, where the node still has it to give.

**Cost.** One more sync for each notice. After a kill, a notice can come twice.
