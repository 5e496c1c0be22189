# After a three-way split, a stale retry can come as the newest value, and the true one again, though all sides are in reach
- State: open
- Kind: wrong
- Case: `names6/value-comes-again-though-all-sides-are-in-reach`
- Found by: an independent tester (a model)
- Test: `test/open/names6/value-comes-again-though-all-sides-are-in-reach.py`

**How it shows.** It takes several faults (a three-way split). The tester saw this: the retry is on a losing branch, and its first copy on another in reach, or on the same branch (`staged`). The winner's readers get the stale "open" as the newest, and then "closed" again (2 of 2 each). aa13873d and 89f110f give the stale value too, and end at it.

**Cause.** `pauses` in rescue/merge.go waits for other branches only if an update would be superseded, never if it would replace a value. It never looks ahead in the update's own branch.

It has no fix yet.
