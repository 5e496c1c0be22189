# A killed tablet that started on the winning side forgot the numbers that it had delivered
- State: fixed
- Kind: wrong
- Case: `room/killed-tablet-that-changes-sides-forgets-its-numbers`
- Found by: an independent tester (a model)
- Test: `TestATabletThatLosesPowerAndChangesSidesKnowsTheNumbersThatItTold` in `internal/protocol/ledger`

**How it showed.** A reader had updates up to 30 of a branch, and its tablet was killed. The tablet started on the winning side while the split lasted. The reader asked for `after=30`, got no notice, and missed 20 orders.

**Cause.** A tablet delivers up to 2 s before it saves, and [takes a branch's extent from the mesh](bare-number-crosses-a-branch-after-a-kill.md). Here nobody in reach knew it.
In another run the tablet dies before it delivers those updates, and the reader has its 30 from the winner. The disk is the same in both, so a right fix must write before it delivers.

**Fix.** A reader that came with a bare number gets an update only once the node has saved that it has delivered so far, and in which term. The saved number was really accepted, so it causes no needless notice.

| not taken | why |
| --- | --- |
| No upper bound until the losing side is heard | If the old post is simply dead, that never happens. Every reader of a bare number on a tablet that was off at the takeover is then sent back at each reconnection, for good. |
| Save a ceiling ahead of the stream | Nobody waits while it flows. But after a power cut the unused part looks like a branch. |
| Write with no sync | It covers a kill, and not a flat battery. |
| Have every reader wait | Maps, bridges and the Go client keep whole cursors, and would pay for nothing. |

**Cost.** Such a reader waits for one sync, and up to 0.1 s more while the stream is busy. Its node syncs up to ten more times a second. Other readers do not wait.

**Since then.** [Every reader has its numbers saved](reader-that-began-with-no-number-misses-a-notice.md), ahead of the stream while that flows.
