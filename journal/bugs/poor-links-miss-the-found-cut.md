# Flat out, sites with poor links get 68 to 84% of what good ones would carry
- State: open
- Kind: promise
- Case: N83
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

The row on poor links was removed, but flat out, with real packets, a site of 300 in crews gets 0.68 of the cut found, lossy corridors 0.77 and 0.80, and a long one 0.84; the cure was reverted.

At 89f110f the evidence was in b7dffd8f, 381d7ce0; journal/trading-links.md ("before"), journal/raising-the-weakest-cut.md.

It has no fix yet.
