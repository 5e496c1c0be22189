# A valley of 6,000 is up to 12.6 s stale
- State: open
- Kind: promise
- Case: N86
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

The valley of 6,000 left the list, though it is up to 6.9 s stale at the 95th percentile and 12.6 s at worst, returning tablets need 128 s, and the script that draws it is not in the repository.

At 89f110f the evidence was in a0f3c684; performance.md.

It has no fix yet.
