# Map starves a slow tablets reader
- State: open
- Kind: promise
- Case: `record2/map-starves-a-slow-tablets-reader`
- Found by: an independent tester (a model)
- Test: `test/open/record2/map-starves-a-slow-tablets-reader.py`

**How it shows.** It takes one ordinary fault (a tablet returns by a link slower than `--min-rate`, the runbook's remedy). The tester saw this: `subscribe` gets 1.3 updates a second on a link of 200, while the live reader for which it gives way is itself 6,530 behind, and losing (2 of 2). 89f110f passes, by freezing the live reader instead.

**Cause.** As the tester read the code: 89fc280e. `look` relies on the governor's 7%, but `catchUp.update` asks for no ceiling where `c.reach < slowest`. A reader counts as live however far the live run is behind.

It has no fix yet.
