# A long branch's removal of a file is lost if the put was retried on the winning side
- State: open
- Kind: wrong
- Case: `names2/long-branch-undoes-a-files-removal`
- Found by: an independent tester (a model)
- Test: `test/open/names2/long-branch-undoes-a-files-removal.py`

**How it shows.** It takes one ordinary fault. The tester saw this: the loser puts a file under a key and removes it, and the winner gets the put's retry. If the branch also has a map of 12 MB, the removal is marked superseded and the file stays (3 of 3). 89f110f keeps the file too.

**Cause.** Manifests are recovered after removals, so the removal is judged while the retry still looks newer.

It has no fix yet.
