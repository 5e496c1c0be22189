# After a restart or a change of post, a retry that spells its addressees in another way is a second order
- State: open
- Kind: wrong
- Case: give an order under a key, restart the post, and retry it with `to` in another order
- Found by: a developer (a model), while fixing a related bug
- Test: `TestARespeltRetryIsKnownAtTheNextPost` (skips while it shows)

**Cause.** A post knows only [the spellings](retry-of-an-order-comes-twice.md) of the orders that it has numbered, or has read back for a cancellation. An exact retry is always known.

**What a cure needs.** Either a keyed order waits for that reading back, or a new level names orders by their meaning.
