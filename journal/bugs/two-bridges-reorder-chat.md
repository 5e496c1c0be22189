# Chat that two `cot-in` bridges offer can change order, and an alert whose first copy is in a hole comes again
- State: open
- Kind: wrong
- Case: N104
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

Chat that two `cot-in` bridges both offer can change order, and an alert whose first copy lies in a hole is published again.

At 89f110f the evidence was in journal/named-alerts.md.

It has no fix yet.
