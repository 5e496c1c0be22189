# A returning relay's live reader starves a reader of history on the tablet behind it
- State: open
- Kind: promise
- Case: `record2/relays-map-starves-the-tablet-behind-it`
- Found by: an independent tester (a model)
- Test: `test/open/record2/relays-map-starves-the-tablet-behind-it.py`

**How it shows.** It takes one ordinary fault (a relay and a boat return together). The tester saw this: the boat's only reader gets 16 a second, of 170 offered and a cut of 200, because the relay has a live reader (2 of 2; 199 without). 89f110f has it too. The manual admits this cost only for two readers on one tablet.

**Cause.** By reading, a tablet can press for history only on its own link, and the relay gives the narrow one to the live stream.

It has no fix yet.
