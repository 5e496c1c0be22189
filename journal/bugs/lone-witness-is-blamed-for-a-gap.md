# A lone tablet was owed updates beyond a gap that nobody could fill
- State: fixed
- Kind: wrong
- Case: `lab/lone-witness-is-blamed-for-a-gap`, K35
- Found by: an independent tester (a model)
- Test: `TestNothingIsOwedBeyondAGapThatNobodyInReachCanFill` in `internal/lab/check`

**How it showed.** A tablet held numbers from 1,995 on, nobody in its reach had those after 64, and `eventual` was broken. The campaign had met it as trial 60010248.

**Cause.** `owed` went on past an update that the island need not hold, though no reader may pass it.

**Fix.** On an island with no working post, nothing is owed beyond the first such update that no reader there has passed. Whatever a member has delivered is still owed to the others.

Ending the list there outright was wrong, since after a branch a later update can have a lower number. It lowers the same limit that a fork does.
