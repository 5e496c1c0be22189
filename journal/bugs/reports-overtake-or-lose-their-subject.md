# An urgent report overtakes the one before it after 30 s, and a report past a crew's share of the state loses its subject
- State: open
- Kind: wrong
- Case: N56
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

An urgent report overtakes the one before it after 30 s; a report past a tablet's 512 KiB of state is published without its subject, so the state keeps an older value. Bounds by choice.

At 89f110f the evidence was in reports.md. [A part](restarted-tablet-queues-reports-that-lose-their-subjects.md) is fixed. [A part](urgent-backlog-loses-its-order.md) is fixed.

It has no fix yet.
