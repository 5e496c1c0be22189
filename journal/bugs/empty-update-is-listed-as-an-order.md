# An empty update is listed as an order
- State: fixed
- Kind: wrong
- Case: `crews/empty-update-is-listed-as-an-order`
- Found by: a tester (a model), on real processes
- Test: `TestOrdersOfAStrandedBranchKeepTheirCursorsAndAcknowledgements` in `internal/node`

The echo of a retried SOS is marked urgent in its packet and has no sender, so the post took it for an order. The search now passes over echoes, as readers do. The fix costs nothing.
