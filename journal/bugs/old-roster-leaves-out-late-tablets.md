# A post with an old roster took its answers for everybody's
- State: fixed
- Kind: wrong
- Case: `operator/site-add-points-at-a-stale-roster`
- Found by: an independent tester (a model)
- Test: `TestAPostWithAnOldRosterDoesNotTakeItsAnswersForEverybodys` in `internal/protocol/ledger`

This was a lead, and the test reproduces it. A post is rebuilt from a copy of its keys that is older than two tablets. Every tablet that it knows of answers, so it resumes with no
promotion, and gives out again the numbers that only the late tablets hold.

Refusing an older roster would not help, since the post has lost all that it could compare with. So posts and spares now spread the highest number on their rosters as a fact. A post counts the
members that it lacks as silent, and warns. It cannot learn of them from tablets that have been out of reach since before they were enrolled.

Cost: one fact for each growth of the roster. Such a post waits for the newer roster, or for `promote`.
