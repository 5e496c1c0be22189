# The cursor in a notice led back into a thief's branch at another node
- State: fixed
- Kind: wrong
- Case: `core/resume-leads-back-into-a-void-branch`
- Found by: an independent tester (a model)
- Test: `TestTheCursorOfANoticeLeadsIntoNoVoidBranch` in `internal/protocol/ledger`

**How it showed.** A reader was told to undo a thief's 10 updates. It took `resume` to a tablet that had not heard of the revocation, and got all 10 again with no notice.

**Cause.** [`resume` named the node's own term](resume-cursor-leads-back-into-the-branch.md), which guards a reader only if it is newer than the branch's. After a revocation the term that stands is older. To the other tablet it
was just the thief's past.

**Fix.** Such a cursor names the void term with 1 added to its nonce. No post has opened that term. A node that knows of the revocation reads on from the fork. One that follows the void term, or a later one built on it, waits as it
does for any newer term. Cursors keep their form.

**Not taken.** Having the true post open a term above the void one. A thief could then use up the counts with one ballot, which is why void terms are ignored.

**What is left.** The next true update has an ordinary cursor. A tablet that has not heard answers that with a `branch` notice of its own, so the reader is told, but can be led to the thief's updates. It cannot know better.

**Cost.** A node that has never heard of the void term does not know the cursor's history, so its reader waits there, or starts from 1 if that node is in a later term.
