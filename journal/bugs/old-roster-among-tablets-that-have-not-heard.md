# A post with an old roster misses members that nobody in reach has heard of
- State: open
- Kind: wrong
- Case: none
- Found by: review
- Test: `TestAPostWithAnOldRosterWaitsForMembersThatNobodyInReachKnowsOf` in `internal/protocol/ledger` and `TestNothingInReachShowsAPostThatItsNumbersAreUsed` there

A post is rebuilt from keys that are older than two tablets. All the others answer, and have been out of reach since before those two were enrolled. So it resumes, and gives out numbers that only the two hold.

Its disk, and every message that it hears, are the same as on a site that never enrolled them. There it is promised to resume once every tablet has answered. [Where any tablet in reach has heard](old-roster-leaves-out-late-tablets.md), it waits.

Nothing is lost: the late tablets' updates come back as a branch.

**Proof.** Take three runs. In the first, two tablets are enrolled while all the older ones are away. The post must go on with those two, as with any two.
In the second, nobody is enrolled, the post's disk is emptied, and every member answers. No other node could be accepting, so `admission` demands that it resume. The third is the first, and then a rebuilding from the older keys, beside the older tablets.
The second test finds the same keys and bytes in reach in the last two, so a post that waits in the third waits for ever in the second.

**The other choices.** Late tablets that witness only once an older one knows of them stop the first run. A `promote` after every emptied disk stops the second.

A tester (a model) found the proof sound. It stays open, since the proof assumes that such a post must go on with no word from the operator, and asking for one is a fix that is left to try.
