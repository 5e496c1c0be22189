# An ATAK that was frozen reads 1 to 2 s of old events as new
- State: open
- Kind: wrong
- Case: N35
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAClientThatReadsNothingIsDroppedThoughItsBufferHasRoom`, which pins it

An ATAK that was frozen reads 1 to 2 s of old events as if new. It is in no count.

It has no fix yet.
