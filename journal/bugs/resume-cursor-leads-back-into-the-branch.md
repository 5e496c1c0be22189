# The cursor in a notice led back into the branch at another node
- State: fixed
- Kind: wrong
- Case: `branches/resume-cursor-leads-back-into-the-branch`, K14, 9000678
- Found by: an independent tester (a model)
- Test: `TestANoticeNamesTheLastSharedUpdateUnderTheNewestTerm` in `internal/protocol/ledger`

**How it showed.** A reader undid a branch, saved `resume`, and got the stranded updates again from a tablet that was still on it. In trial 9000678 the same node did so after it came back with an old disk.

**Cause.** `resume` named the new term only if no update followed it. Otherwise it was a cursor that both histories had.

**Fix.** It always names the newest term, and the wait before a notice is deleted. The manual of the last release already said to compare numbers only. With the old cursor planted again, the campaign's roaming readers fail 2 of 120 seeds.

**Wrong turns.** The last attempt kept the plain cursor for programs that compare whole cursors, and left this gap on purpose. Its test said so, and is replaced.

**Cost.** A program that compares whole cursors against the manual's advice undoes nothing.
