# A post with an old roster misses members that nobody in reach has heard of
- State: open
- Kind: wrong
- Case: none
- Found by: review
- Test: `TestAPostWithAnOldRosterWaitsForMembersThatNobodyInReachKnowsOf` in `internal/protocol/ledger`

A post is rebuilt from keys that are older than two tablets. All the others answer, and have been out of reach since before those two were enrolled. So it resumes, and gives out numbers that only the two hold.

Its disk, and every message that it hears, are the same as on a site that never enrolled them. There it is promised to resume once every tablet has answered. [Where any tablet in reach has heard](old-roster-leaves-out-late-tablets.md), it waits.

Nothing is lost: the late tablets' updates come back as a branch.

**Why it is open.** A second reader did not find it shown that no fix is possible. Late tablets could become witnesses only once an older one has saved the new roster.
