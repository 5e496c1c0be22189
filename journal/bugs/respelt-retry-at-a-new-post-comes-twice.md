# After a restart or a change of post, a retry that spelt its addressees in another way was a second order
- State: fixed
- Kind: wrong
- Case: give an order under a key, restart the post, and retry it with `to` in another order
- Found by: a developer (a model), while fixing a related bug
- Test: `TestARespeltRetryIsKnownAtTheNextPost` in `internal/node`

**Cause.** A post knew only [the spellings](retry-of-an-order-comes-twice.md) of the orders that it had numbered, or had read back for a cancellation. An exact retry was always known.

**Fix.** An addressed order under a key that the post does not know now has the post read back its orders, as a cancellation does, and waits for that.

**What it cost.** The first such order of a term waits for the reading, which skips all but urgent packets. It shares the 2 s for which any order waits, and then goes as it is spelt. An order that says that it is new never waits.
