# `subscribe` crossed a branch that it had printed and not saved
- State: fixed
- Kind: wrong
- Case: `clients/subscribe-crosses-a-branch-unknowingly`
- Found by: an independent tester (a model)
- Test: `TestABranchThatWasPrintedAndNotSavedIsNotCrossedUnknowingly` in `cmd/tidecast`

**How it showed.** Killed between printing and saving, it went on after a split with no notice, and its file had five numbers twice.

**Cause.** The cursor file was still at the fork, so the node saw no branch.

**Fix.** The cursor file says what is about to be printed before any of it is, and no write holds two terms. If a rerun gets another term under one of those numbers, it takes the announced cursor for its place. The node then reports the branch in the usual way.

Asking the node about the announced cursor at the start was the first idea. A node that is behind cannot answer, and would have held up updates that it had.

**Cost.** Into a file, each batch has a second sync. The cursor file has 512 bytes, and earlier releases refuse it.
