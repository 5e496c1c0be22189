# Past its bounds, `cot-out` forgets events, and a late tablet's ATAK lacks a crew's markers
- State: open
- Kind: wrong
- Case: N59
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

Past 100,000 uids or 64 MiB `cot-out` forgets a quarter, alerts last; a crew's event past 32 KiB or 500 markers is missing from a late tablet's picture. Bounds by choice.

At 89f110f the evidence was in atak.md.

It has no fix yet.
