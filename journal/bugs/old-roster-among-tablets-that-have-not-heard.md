# A post with an old roster misses members that nobody in reach has heard of
- State: open
- Kind: wrong
- Case: none
- Found by: review
- Test: `TestAPostWithAnOldRosterWaitsForMembersThatNobodyInReachKnowsOf`, and `TestNothingInReachShowsAPostThatItsNumbersAreUsed` in `internal/protocol/ledger`, which pins it

A post is rebuilt from keys that are older than two tablets, and older than its own first start. All the others answer, and have never heard of those two. So it gives out numbers that only the two hold.

**What is fixed.** [Where any tablet in reach has heard](old-roster-leaves-out-late-tablets.md), it waits. And a tablet that is enrolled on a running site [is no witness until an earlier one has heard](late-tablets-witness-before-anybody-knows-of-them.md).

**What is left.** That rule starts from the lowest count that a post or spare in good standing has told. It misses a roster that grew before the first start, or whose earlier count only a revoked post has told.
It is also undone if every earlier member that has heard is then revoked, or loses its disk. The site could sign its first count into every later roster, which would end the first two. That is not built, since a new site could then not start on tablets that were added before its first start.
Late tablets that an earlier release had as witnesses [count with no welcome](upgrade-disowns-late-tablets.md).

A rebuilt post could also wait for `promote` if all who answer have unused disks. That would end only the first, where a key stick that old also has `new-site`, and so [waits for nobody](copied-post-starts-again-at-one.md).

**A second reader rejected our proof** that no fix is possible. It stretched "any two tablets" to an emptied post, and to tablets whose enrolment no other member has saved. The reader's other fix, that a rebuilt post always needs `promote`, would end all of this. It was not taken, since every emptied disk would pay.

**Noticed and mended.** The pinning test then brings the two back. Within 15 s every node has one stream with all the updates of both histories, and the losing side's readers have had their notice.
