# A promotion was confirmed before it was saved
- State: fixed
- Kind: promise
- Case: none
- Found by: review
- Test: `TestAPromotionIsConfirmedOnlyOnceItIsSaved` in `internal/node`

**How it showed.** `Node.Promote` and `/v1/promote` succeeded at a node that could not write its record. A restart would have forgotten the promotion.

**Cause.** The call returned once the loop had taken the word in.

**Fix.** It waits for the save, for 8 s at most, and fails if there is none. The node still takes over if its disk recovers.

**Cost.** One sync for each promotion.
