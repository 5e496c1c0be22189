# The checker blamed a notice to a reader from the latest that had read nothing yet
- State: fixed
- Kind: wrong
- Case: trial 5310087
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`

**How it showed.** The reader had its place on a branch, and was rightly sent back to number 30. The checker said that it had been moved on from 0.

**Cause.** The records show such a reader's place only by its first update.

**Fix.** Until then, a notice may name any number that had been offered.

**Cost.** None to the product.
