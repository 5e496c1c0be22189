# A marker that was sent to one crew was drawn for ever
- State: fixed
- Kind: wrong
- Case: `connectors/marker-sent-to-one-crew-is-drawn-for-ever`
- Found by: a tester
- Test: `TestACrewsThingIsDrawnOnceWhateverItsSubjects` in `internal/api/livemap`

Each list of addressees has its own subject, and the map drew one marker for each. It now draws only the latest of a crew's reports with one uid.
