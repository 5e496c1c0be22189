# A levee of 200 with 21 orders a second missed `delay`
- State: open
- Kind: promise
- Case: N85
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

A levee of 200 with 21 orders a second missed `delay`; its scenario was not kept, and the entry says "that does not show that it is gone".

At 89f110f the evidence was in 6aed9cbd; bugs/dense-orders-make-a-tablet-late.

It has no fix yet.
