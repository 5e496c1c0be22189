# A file froze the state of a slow tablet
- State: fixed
- Kind: hang
- Case: `state/file-freezes-the-state-of-a-slow-tablet`
- Found by: an independent tester (a model)
- Test: `TestASlowTabletsStateDoesNotWaitForAFile` in `internal/lab/sim`

**How it showed.** After a put of 30 MB, a tablet on a link of 40 had not heard of a closed road in 75 s.

**Cause.** In a lull, pages got only spare frames, since the live stream was expected to bring them. Here the whole file came first, and left no spare frame.

**Fix.** Pages yield only while the live run is within 512 packets of the mark.

**Cost.** The file comes later by the time that the pages take.

A watcher's run of changes is now flushed at its `exact`, and not 5 ms later, so that it is not behind a `tidecast state` on the same node.
