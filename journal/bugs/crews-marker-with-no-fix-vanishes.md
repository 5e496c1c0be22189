# A crew's marker on a subject vanished when it lost its fix
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestACrewsMarkerOnASubjectKeepsItsLastPlace` in `internal/api/livemap`, and `TestACrewsMarkerOnASubjectStaysAsLastKnown` in `internal/api/bridge/cotout`

**How it showed.** A crew's GeoJSON point on a subject leaves the map and ATAK when its id next comes at 0, 0. With no subject it stays.

**Cause.** On a crew's subjects, the screens kept a last place only for its position.

**Fix.** A report that gives the same id no place leaves the marker, as last known.

**Cost.** The state has only the last report, so a screen that never had the place draws nothing.
