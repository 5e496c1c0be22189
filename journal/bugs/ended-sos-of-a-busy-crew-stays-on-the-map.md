# A busy crew's SOS was drawn as a note, and outlived its end
- State: fixed
- Kind: wrong
- Case: `connectors/ended-sos-of-a-busy-crew-stays-on-the-map`
- Found by: a tester
- Test: `TestACrewsThingIsDrawnOnceWhateverItsSubjects` in `internal/api/livemap`

A crew that has used its share of the state sends without subjects, and the map keyed such reports by their places. It now keys them by their uids. The state still keeps no room for an alarm, so such a crew's calls go by the stream's order.
