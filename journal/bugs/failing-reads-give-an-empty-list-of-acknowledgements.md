# Failing reads give an empty list of acknowledgements
- State: fixed
- Kind: wrong
- Case: `record1/failing-reads-give-an-empty-list-of-acknowledgements`
- Found by: a tester (a model), on real processes
- Test: `TestANodeThatCannotReadItsBookListsNothingAsAFact` in `internal/protocol/rollcall`

A tablet that could read neither file of its book listed no acknowledgements. It now answers 503 until it has read one. The fix costs nothing.
