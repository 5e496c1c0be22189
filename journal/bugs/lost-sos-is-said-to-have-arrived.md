# An SOS that the node had lost was said to have arrived
- State: fixed
- Kind: wrong
- Case: `connectors/lost-sos-is-said-to-have-arrived`
- Found by: a tester
- Test: `TestACallThatTheNodeHasLostIsSentAgain` in `internal/api/bridge/cotout`

The bridge took a 404 for an urgent report to mean that it had been accepted before a restart. An emptied log gives the same answer. [The courier](../a-courier-that-keeps-everything.md) still has the body, and sends it again under its key.
