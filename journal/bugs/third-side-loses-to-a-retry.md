# When three sides meet at once, a retry of an older value supersedes the newest
- State: open
- Kind: wrong
- Case: `names4/third-side-loses-to-a-retry`
- Found by: an independent tester (a model)
- Test: `test/open/names4/third-side-loses-to-a-retry.py`

**How it shows.** It takes several faults (a three-way split). The tester saw this: the sides meet at once, the newest value is marked superseded, and the state keeps the retried older one (2 of 2). 93711739 too; 89f110f also ends at the older value. Branches of two updates passed, so each has 300 more.

**Cause.** `Supersedes` dates the winner's retry by its own time, since its first copy is on a branch that is yet to be read. The proof in retry-lets-an-older-stranded-value-beat-the-newest does not cover this: "closed" is not yet in the stream.

**Weighed, and not built.** The post learns of a first copy only when it recovers that copy, and it recovers each branch in order. To hold an update back until the other branches are in would deadlock in this very case, where each branch has the first copy that the other needs.
A fix needs a pass over all claimed branches in reach before any update is superseded by time, and a rule for a branch that goes out of reach meanwhile. No code was tried.
