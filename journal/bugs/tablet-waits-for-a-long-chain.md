# A tablet in reach waits over a minute for a link if more than 15 others must move first
- State: open
- Kind: promise
- Case: N84
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

A tablet in reach still waits over a minute for a link if more than 15 others must move first.

At 89f110f the evidence was in b7dffd8f; bugs/tablet-in-reach-stays-unattached; design/links.md.

It has no fix yet.
