# An order that was read in the state cannot be acknowledged
- State: fixed
- Kind: wrong
- Case: `crews/order-read-in-the-state-cannot-be-acknowledged`
- Found by: a tester (a model), on real processes
- Test: `TestWhatTheStateGaveCanBeAcknowledgedAfterAStopWithNoLogOrLink` in `internal/node`

Only the stream's readers entered orders in the book. The state's now do too, and a tablet fetches any order that it is asked to acknowledge and lacks.
It answers 503, and not 404, until that has come. The fix costs a turn of the node for each urgent value that is read.
