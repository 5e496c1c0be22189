# A retry was refused, and then came back with a branch
- State: fixed
- Kind: wrong
- Case: `leads/refused-retry-is-delivered`, K21
- Found by: an independent tester (a model)
- Test: `TestARetryIsNotRefusedWhileABranchMayHoldIt` in `internal/protocol/ledger`

**How it showed.** An order got `unknown` at the old post, and `refused` at the new one. It was delivered after the heal.

**Cause.** The new post answered for its own attempt alone, though it knew that some tablets had not been heard.

**Fix.** After a promotion, until every tablet has answered and every branch is back, a keyed offer that would be refused gets `unknown` and `untaken`. One that its publisher calls new is still refused. Pipelines treat the two alike, so a full mesh slows them as before.

K21 also named a 424 with the verdict `refused`. In a batch each verdict is one update's, and is right for that update. The manual said "this request published nothing", and now says which.

**Cost.** While a dead member is unrevoked, such requests get 504 in place of 503, and the post calls for that member every 4 s while it turns them away.
