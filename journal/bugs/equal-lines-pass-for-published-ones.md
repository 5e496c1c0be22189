# New lines that are just like the published ones can pass for them
- State: no fix possible
- Kind: loss
- Case: its test
- Found by: review
- Test: `TestALogThatRegainsTheSameLinesIsOneThatHasGrown` in `internal/host/logtail`, which passes and pins this

A rain gauge writes "tip" for each tip of its bucket. Two lines are published, and `publish --follow` is stopped. When it starts again, the log has three.

**Why no fix is possible.** In one run the gauge added a line. In another the log was emptied, with no copy, and the gauge wrote three. The file's inode, bytes and times can be the same in both. One run needs one update, and the other three.

A log that is [replaced](replaced-log-of-equal-lines-passes-for-the-old-one.md), or that has lost its position, is in doubt too. But there the doubt shows, so the command stops.

**A second reader upheld this.** It holds only where every byte up to the old end is the same. A log that [differs in its middle](refilled-log-is-known-only-by-its-ends.md) is found out.

**Opened again.** A third reader (a model) did not uphold all of that. Holds for a log truncated in place. Holds in part for a replaced file: a new inode or time of birth is visible, so silence is a choice, and it could warn or offer "a new file is new lines".

**A second reader upholds this** again, now that a replaced file stops the command. What is left is a log that is emptied in place.
