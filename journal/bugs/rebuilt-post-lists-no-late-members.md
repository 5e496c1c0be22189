# A rebuilt post did not list members that it learnt of later
- State: fixed
- Kind: loss
- Case: `rebuilt-post-lists-no-late-members`
- Found by: an independent tester (a model)
- Test: `TestARebuiltPostListsMembersThatItLearnsOfLater` in `internal/protocol/ledger`

**How it showed.** A post was rebuilt with an old roster, and all on that answered. Given the newest roster, it had no `Unanswered` line for two late tablets, which alone had 50 accepted updates.

**Cause.** [The fix for a promoted spare](late-roster-leaves-unanswered-short.md) went by the term's count. A rebuilt post that needs no `promote` stays in the first million.

**Fix.** The record also remembers that a term has opened on a log that was in doubt.

**Cost.** Such a post too lists each new tablet until it is switched on, and calls it every 4 s.
