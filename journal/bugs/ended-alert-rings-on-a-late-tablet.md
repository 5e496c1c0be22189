# An alert that is over can ring on a late tablet

- State: open
- Kind: wrong
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: no test yet

**How it shows.** By reading. It has not been staged.

**Cause.** A screen reads ahead only what the post has logged as an end. [The design](../order-of-reading.md#what-is-left) has both cases.
