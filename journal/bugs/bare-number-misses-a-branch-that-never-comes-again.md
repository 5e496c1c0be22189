# A bare number got no notice of a branch from which nothing was recovered
- State: fixed
- Kind: wrong
- Case: none
- Found by: review
- Test: `TestABareNumberGetsANoticeThoughAllOfTheBranchWasRetried`, `TestABareNumberGetsANoticeWhileNoPostRecoversTheBranch`, `TestABareNumberGetsANoticeOfAVoidBranch` and `TestABareNumberGetsANoticeThoughTheLastOfTheBranchIsOutOfReach` in `internal/protocol/ledger`

**How it showed.** Update 11 was stranded, and its publisher sent it again under its key to the new post. Long after the heal, a node of the winning side answered `after=11` with no notice. The reader never saw the winner's 11.

**Cause.** A node that had not delivered a branch [learned of it only from a recovered update](bare-number-skips-an-order-after-a-split.md). There is none if the update was retried, if the branch is void or dismissed, or if no post works.

**Fix.** Every node answers from the account of debts. While a branch is owed, its holders' word says how far it went. After that the post's repayment does, even if all were repeats. Both are saved, and told to a node that comes later.
A node that lacks the branch's last packet tells the last number that it delivered. The check runs at every read, so a reader that came before the word is told too.

This replaces the rule for [killed tablets](bare-number-crosses-a-branch-after-a-kill.md), which used the same two sources after a crash only.

**What had held it back.** A stranded tail often comes back under the same numbers, and a reader that polls at its end would be sent back at every poll. But if the stream has all of the branch and ends at the same number, it has nothing else.
So a repayment's notice waits there for the next update. `TestAReaderThatPollsByNumberRestsAtTheEndOfABranchThatHasComeBack` pins that.

**Cost.** A reader of the winning side with a bare number in the range is sent back at once, by every node. A void branch can be longer than the stream, and then that goes on until the stream has passed its end.
The holders' word is not signed. A member that lies can cause needless notices for bare numbers above a real fork while that branch is owed, which for a void one may be for good. It cannot lower what others have said, and whole cursors are not affected.
