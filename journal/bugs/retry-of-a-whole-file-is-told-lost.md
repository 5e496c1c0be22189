# A keyed retry of a put is told that a part is lost, though the file is whole
- State: open
- Kind: wrong
- Case: `record10/retry-of-a-whole-file-is-told-lost`
- Found by: an independent tester (a model)
- Test: `test/open/record10/retry-of-a-whole-file-is-told-lost.py`

**How it shows.** It takes a split with `promote`, and a part that is recovered after its manifest. The case spoils a sector on two holders while the third is off. In a load run, one post's failing reads were enough. The tester saw this: the file reads back whole, but the retry gets 409 "a part of it has been lost: put it under a new key" (3 of 3). In the load run all three posts said so, across restarts, until the run ended. `control` passes. 89f110f passes. It may be the put that never ended in `load-runs-failed-untraced`.

**Cause.** `hasOutgrown` (files/put.go) refuses whenever `manifest < p.newestOwn`, though readers of a recovered manifest find parts that come after it.

**Not fixed.** For a recovered manifest, the post should refuse only if a reader could not find the part. That was not tried.
