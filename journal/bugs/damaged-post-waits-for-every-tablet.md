# A post with a damaged log can wait for every tablet
- State: open
- Kind: promise
- Case: N87
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAnOldHoleHoldsUpNoPostAndIsMendedWhenItsHolderReturns`, which pins it

"A post with a damaged log waits for every tablet" was closed by rewriting the manual round the panel, and its test was deleted.

At 89f110f the evidence was in bugs/X8.

It has no fix yet.
