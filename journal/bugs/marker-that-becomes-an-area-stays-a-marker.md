# A marker that became an area stayed a marker in ATAK
- State: fixed
- Kind: wrong
- Case: `connectors/marker-that-becomes-an-area-stays-a-marker`
- Found by: a tester
- Test: `TestAMarkerIsDeletedBeforeItBecomesAnArea` in `internal/api/bridge/cotout`

By its source, ATAK refuses a shape under a marker's uid, and the reverse. Once the bridge has read two forms of one uid, it sends a deletion before each event of that uid.
