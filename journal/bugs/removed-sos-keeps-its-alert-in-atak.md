# A removed SOS kept its alert in ATAK
- State: fixed
- Kind: wrong
- Case: `connectors/removed-sos-keeps-its-alert-in-atak`
- Found by: a tester
- Test: `TestEveryClientEndsWithWhatStands` in `internal/api/bridge/cotout`

The removal was served as a deletion, which ATAK's list of emergencies ignores. An alarm that has ended or been deleted is now cancelled.
