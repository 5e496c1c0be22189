# After a branch, a retry on the winning side lets an older value replace the newest
- State: open
- Kind: wrong
- Case: `names2/retry-lets-an-older-stranded-value-beat-the-newest`
- Found by: an independent tester (a model)
- Test: `test/open/names2/retry-lets-an-older-stranded-value-beat-the-newest.py`

**How it shows.** It takes one ordinary fault. The tester saw this: the loser has "open" (keyed) and "one lane". Later the winner has "closed", and a retry of "open". "one lane" is recovered unmarked, and holds the state (3 of 3). 89f110f is wrong too: it ends at "open".

**Cause.** The retry is dated back to its first copy, and the newer value that it had replaced is no longer remembered.

It has no fix yet.
