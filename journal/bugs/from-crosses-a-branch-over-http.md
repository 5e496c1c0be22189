# A reader that resumes with `from` crosses a branch with no notice

- State: open
- Kind: wrong
- Case: what is left of `remains/from-skips-orders-across-a-known-branch`
- Found by: a tester (a model)
- Test: `test/open/remains/from-crosses-a-branch-over-http.py`

**How it shows.** A reader had read up to 15 on the side that lost. After the heal it asked the same tablet for `from=16`. It got five updates a second time, and never the five orders that now have 11 to 15.

**Cause.** `from` names a place in the node's present history. The node cannot tell a reader that resumes from one that looks an update up.

**Mended in part.** [The command says so](from-skips-orders-across-a-known-branch.md) on standard error, and still prints what was asked for and exits 0. Over HTTP nothing has changed.
