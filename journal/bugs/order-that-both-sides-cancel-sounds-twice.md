# An order that both sides of a split cancelled sounded as cancelled twice
- State: fixed
- Kind: wrong
- Case: its test
- Found by: a tester
- Test: `TestAnOrderThatBothSidesOfASplitCancelSoundsAsCancelledOnce` in `internal/api/livemap`

Two of ten seeds of `tablet/loadmaps.py` had both dispatchers cancel one order. Those are two updates, so the tester took it for the checker's mistake, but a crew cannot tell them apart. The map now takes its acknowledgement of one for both, unless the subject has had a new order since. ATAK still shows both.
