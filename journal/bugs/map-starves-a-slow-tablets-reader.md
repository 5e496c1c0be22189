# Behind a link slower than `--min-rate`, a live reader leaves a reader of history next to nothing
- State: open
- Kind: promise
- Case: `record2/map-starves-a-slow-tablets-reader`
- Found by: an independent tester (a model)
- Test: `test/open/record2/map-starves-a-slow-tablets-reader.py`

**How it shows.** It takes one ordinary fault (a tablet returns by a link slower than `--min-rate`, the runbook's remedy). The tester saw this: `subscribe` gets 1.3 updates a second on a link of 200, while the live reader for which it gives way is itself 6,530 behind, and losing (2 of 2). 89f110f passes, by freezing the live reader instead.

**Cause.** History relies on room that the post leaves, and the post leaves none for a tablet that it has let fall behind.

It has no fix yet.
