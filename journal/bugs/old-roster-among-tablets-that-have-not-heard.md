# A post with an old roster misses members that nobody in reach has heard of
- State: open
- Kind: wrong
- Case: none
- Found by: review
- Test: `TestAPostWithAnOldRosterWaitsForMembersThatNobodyInReachKnowsOf` in `internal/protocol/ledger` and `TestNothingInReachShowsAPostThatItsNumbersAreUsed` there

A post is rebuilt from keys that are older than two tablets. All the others answer, and have been out of reach since before those two were enrolled. So it resumes, and gives out numbers that only the two hold.

Its disk, and every message that it hears, are the same as on a site that never enrolled them. There it is promised to resume once every tablet has answered. [Where any tablet in reach has heard](old-roster-leaves-out-late-tablets.md), it waits.

Nothing is lost: the late tablets' updates come back as a branch.

**Why no fix is possible.** Take three runs. In the first, two tablets are enrolled while all the older ones are away, and the post is connected only to those two. It must accept, since it has two members in reach.
In the second, nobody is ever enrolled. The post is rebuilt, every tablet answers, and it must resume. The third is the first followed by the rebuilding. The second test finds the same keys and bytes in reach in the last two, so the post resumes in both.

Late tablets could become witnesses only once an older one has saved the new roster. That stops the first run for as long as the older tablets are away, which is when a site most needs new ones. Every site that has the third run has had the first.

**A second reader upheld this.** The panel does not change it. In the first run the post forces a term with the late tablets, and the old panel never hears of that. So it gives the same answers in the other two.

**Opened again.** A third reader (a model) did not uphold all of that. Holds in part: the runs are alike, but "it must resume unasked" is the manual's promise and not the brief's. Fix: a post with no log always waits for `promote`, or late tablets witness only once an older one has saved the roster (the entry's own idea).
