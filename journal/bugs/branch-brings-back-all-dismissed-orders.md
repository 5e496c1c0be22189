# A healed split brought back 200 dismissed orders
- State: fixed
- Kind: wrong
- Case: `map/branch-brings-back-all-dismissed-orders`
- Found by: an independent tester (a model)
- Test: `TestABranchBringsBackNoDismissedOrderAndEachThatItCrowdedOut` in `internal/api/livemap`, `TestTheMapIsTheSameInAnyOrderOfReading` in `internal/api/livemap`

Dismissed and standing alerts shared 200 places. When the history was read again, the first forgotten order pushed out a dismissed one, which was read next, and so on through them all.

An alert that leaves the panel now keeps its key, in room for about 50,000. Past that the oldest are forgotten, which errs towards showing one again.
