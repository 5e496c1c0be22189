# Flat out, a levee of 300 hops breaks `admission` and `delay`
- State: open
- Kind: promise
- Case: N79
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

Flat out, a levee of 300 hops breaks `admission` and `delay` (p99 7.3 s); it is only a line in a design page, with no row, entry or scenario.

At 89f110f the evidence was in design/governor.md, "Limits"; journal/riding-out-dips.md.

It has no fix yet.
