# A promoted post did not list members that it learnt of later
- State: fixed
- Kind: loss
- Case: `late-roster-leaves-unanswered-short`
- Found by: an independent tester (a model)
- Test: `TestAPromotedPostListsMembersThatItLearnsOfLaterUntilTheyAnswer` in `internal/protocol/ledger`

**How it showed.** Two tablets were enrolled while the spare was off, and were the only witnesses of 50 updates. The post was lost, and the spare was promoted. It was then given the newest roster, but had no `Unanswered` line for them. The runbook would have had them wiped.

**Cause.** The list was made from the roster of the moment of promotion.

**Fix.** The invariant is that a promoted post lists every member that it has not heard from since. It saves the highest number that its poll covered. It calls any member beyond that, and lists it until it answers.

**What was weighed.** Listing such members with no call is simpler. But a post cannot tell a member that it had missed from one that is enrolled just now, so every `site add` after a failover would have left a false line for the whole term.

**Cost.** After a failover, a new tablet is listed until it is switched on. Meanwhile the post floods one small call every 4 s.
