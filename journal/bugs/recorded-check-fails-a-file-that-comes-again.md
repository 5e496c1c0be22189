# The recorded check failed a file that rightly came `again`
- State: fixed
- Kind: promise
- Case: `test/record/run.py 746`
- Found by: a tester (a model)
- Test: `FileThatComesAgain` in `test/record/test_checks.py`

**How it showed.** Seed 746 broke `files/once` and `state/again`. In its record the loser accepted version 13 of a file. The winner accepted 15, and then a retry of 13. When the sides met, 15 came once more, marked `again`. That is [the copy that must come](value-comes-again-after-a-split.md), so the product was right.

**Cause.** The check counted the marked copy as a second put. And it looked for the retry only among plain updates, so it found none for a file.

**Fix.** A put's tries are found by their cursors, and a file goes by the rule of any value. That asks more too: a file's last version is held against the clients' own times, and a copy may not come over itself.
