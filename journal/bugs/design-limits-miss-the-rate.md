# A tablet that catches up inside a full cut can miss `rate` or `delay`, as can orders on a link of under 90 packets/s
- State: open
- Kind: promise
- Case: N80
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

The design pages list more misses with no row: a tablet that catches up inside a full cut, a backlog near 45 s, a tablet whose reader is ahead of its lost disk, a nearly full tablet behind neighbours that have shed, and orders on a link under 90 packets/s.

At 89f110f the evidence was in design/governor.md, scheduler.md and history.md, "Limits"; e982acc5.

It has no fix yet.
