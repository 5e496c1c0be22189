# A returning relay's live reader starves a reader of history on the tablet behind it
- State: open
- Kind: promise
- Case: `record2/relays-map-starves-the-tablet-behind-it`
- Found by: an independent tester (a model)
- Test: `test/open/record2/relays-map-starves-the-tablet-behind-it.py`

**How it shows.** It takes one ordinary fault (a relay and a boat return together). The tester saw this: the boat's only reader gets 16 a second, of 170 offered and a cut of 200, because the relay has a live reader (2 of 2; 199 without). 89f110f has it too. The manual admits this cost only for two readers on one tablet.

**Cause.** By reading, a tablet can press for history only on its own link, and the relay gives the narrow one to the live stream.

**Proof.** Take the 40 s that the case judges. `rate` has the post accept at least 85% of 170 a second, or 5,780 updates. The relay's live reader is due each within 5 s, so at least 4,930 of them cross the narrow link in that time.
The boat's reader is due 5,780 old updates, which neither tablet had. That is 10,710, and the link carries 8,000. Fetching ahead does not help for long, since the two need 289 a second of 200 for as long as the gap lasts.
So one of the three must give way. The proof takes the relay's live reader to be due `delay`, as [K30](K30.md) does. It is the reader of history that waits, since the other may be waiting for an order.

**Does the argument hold?** A tester (a model) who had not written it says: if the live reader is due `delay`.

**Not upheld as it stands.** Another reader (a model) checked the sum, and then the premise. The manual's `delay` excuses a tablet that is catching up, so as the promises are written the relay could give the link to history. Its orders would still come by their own way.
That would bring back [K30](K30.md), a frozen map. So it is a choice between two readers. It can become a limit only if the manual promises `delay` to such a live reader, and [a burst still breaks that](burst-at-twice-the-stream-clears-slowly.md).

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out absences and the history that follows them.
