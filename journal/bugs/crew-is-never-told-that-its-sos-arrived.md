# After a restart, cot-out never said that an SOS had arrived
- State: fixed
- Kind: promise
- Case: `connectors/crew-is-never-told-that-its-sos-arrived`
- Found by: a tester
- Test: `TestACrewHearsOfArrivalThroughRestartsOfTheBridge` in `internal/api/bridge/cotout`

Reports were followed only in memory, and news went only to clients that were connected. [The courier](../a-courier-that-keeps-everything.md) saves both, and gives a client that connects the day's notices under their first ids.
