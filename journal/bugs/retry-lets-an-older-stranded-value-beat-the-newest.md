# After a branch, a retry on the winning side lets an older value replace the newest
- State: fixed
- Kind: wrong
- Case: `names2/retry-lets-an-older-stranded-value-beat-the-newest`
- Found by: an independent tester (a model)
- Test: `TestARetryGivesItsSubjectBackOnceItsFirstCopyIsKnown` and `TestEachSubjectEndsAtTheUpdateThatWasFirstAcceptedLast` in `internal/protocol/ledger`

**How it showed.** The loser has "open" (keyed) and "one lane". Later the winner has "closed", and a retry of "open". The state ended at "open", as at 89f110f, though "closed" is the newest.

**Cause.** The winner cannot tell that retry from a new update, so it delivers it unmarked. When it later found the first copy, it dated the retry back only for updates that were yet to come.

**Fix.** Whenever a first copy comes to light, the post orders the subject's versions again. If readers hold another than the latest, it [logs the latest a second time](../superseded-updates.md), marked `again`, before it settles the branch.
The second test is a seeded property over two and three sides, with retries, removals, publishers that change sides, and restarts. It failed at seed 23 before.

**A wrong proof.** This entry once held that no fix was possible, since the stream would have to repeat "closed". A second reader objected that a signed correction would do. A marked copy is one.

**Cost.** In this case a reader gets one update twice, under one name. Packets have a new note, and deliveries a new field. The post keeps up to 64 versions of each subject since the fork, where it kept 9.
It keeps more [where that proves too few](many-retries-bury-a-later-value.md). The checker allows a marked copy only behind a retry of an older update, and holds it against the true order.

**The screens** took the copy for the order that they had already seen replaced, and showed neither. They now take it for a new alert, which sounds again (`TestAValueThatIsGivenAgainStandsOnTheMap`, `TestAValueThatIsGivenAgainStandsInATAK`).
