# A post with an old roster misses members that nobody in reach has heard of
- State: open
- Kind: wrong
- Case: none
- Found by: review
- Test: `TestAPostWithAnOldRosterWaitsForMembersThatNobodyInReachKnowsOf`, and `TestNothingInReachShowsAPostThatItsNumbersAreUsed` in `internal/protocol/ledger`, which pins it

A post is rebuilt from keys that are older than two tablets. All the others answer, and have been out of reach since before those two were enrolled. So it gives out numbers that only the two hold.
[Where any tablet in reach has heard](old-roster-leaves-out-late-tablets.md), it waits.

**Proof.** It uses [the two demands of issue 49](post-restored-from-an-image-uses-numbers-again.md), and its third: whoever waits goes on by itself when the missing nodes return. Take a post and tablets A and B, with no spare. All have updates 1 to 10, and A and B are then cut off.

1. The post is rebuilt from its first keys, and A and B return. No node is missing, so it accepts update 11 with no operator.
2. C and D are enrolled. They are two tablets, so by progress the post accepts update 11 with them. They leave. The post is rebuilt from its first keys, and A and B return. By safety it must never accept an update 11.

The three nodes have the same bytes and messages in both runs from the rebuilding on, so one demand fails. To let late tablets witness only once an older one knows of them breaks progress in run 2. To ask for `promote` after every emptied disk breaks it in run 1.

**Noticed and mended.** The test then brings C and D back. Within 15 s every node has one stream with all the updates of both histories, and the losing side's readers have had their notice.

**A second reader rejects the proof.** It stretches "any two tablets" to an emptied post, and to tablets whose enrolment no other member has saved. The reader's fix is that a late tablet witnesses only once an earlier one has saved the new count, or else that a rebuilt post needs `promote`.
