# A tablet that catches up inside a full cut can miss `rate` or `delay`, as can orders on a link of under 90 packets/s
- State: open
- Kind: promise
- Case: N80
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `test/open/links/emptied-tablet-in-a-full-cut-is-late.py`

The design pages list more misses with no row: a tablet that catches up inside a full cut, a backlog near 45 s, a tablet whose reader is ahead of its lost disk, a nearly full tablet behind neighbours that have shed, and orders on a link under 90 packets/s.

At 89f110f the evidence was in design/governor.md, scheduler.md and history.md, "Limits"; e982acc5.

The test has one case, a tablet in a full cut that loses its disk. That [is mended](emptied-relay-cannot-place-its-reader.md). The other cases have no test, and no fix yet.

Two of 80 drawn returns show the backlog near 45 s, with or without [the rule for a load that fits](../mass-returns.md): `TestDrawnReturns` with `-returns 2 -first-return 710020`. The first is 0.5 s late.
In the second the post was making 1,180 packets/s as the partition healed, so the tablet took a backlog of 42.7 s for one of 53 s, and never asked for it to be cleared.

The other cases in full, which the design pages no longer list:

- If the last fault changes no scan, or a tablet's intake falls late in the minute, a backlog of nearly 45 s is cleared late.
- A nearly full tablet that returns behind neighbours which have shed what it lacks can spend over 10 s finding that history, and then be late.
- On a link of under 90 packets a second, orders come before `rate`. A tablet that fetches several a second ahead of a long backlog gets under 85% of the link for the rest.
- Where many nodes speak in one cell while half of it catches up under churn, they overfill the air, and the post slows. Tablets have been 42 s stale.
- Long chains of links that lose a fifth of their frames keep a queue at every hop, and their worst 20 s is about 0.9 of the cut.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out absences and the history that follows them.
