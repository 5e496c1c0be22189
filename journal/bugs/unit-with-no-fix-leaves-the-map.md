# A unit leaves the map and ATAK when it reports no fix under another subject
- State: fixed
- Kind: wrong
- Case: `screens2/unit-with-no-fix-leaves-the-map`
- Found by: an independent tester (a model)
- Test: `TestAUnitIsDrawnThoughAnotherSubjectGivesItNoFix` in `internal/api/livemap`, `TestAUnitStaysThoughAnotherSubjectGivesItNoFix` in `internal/api/bridge/cotout`

**How it shows.** It takes plain use (one id under two subjects, or once with none). The tester saw this: a boat under `gps/boat7` leaves the map and ATAK when an update with its id, under another subject, is at 0, 0. Nothing replaced its own subject.

**Cause.** It is then judged by that update, which its own subject does not hold.

**Fix.** Only an update of the unit's own subject is judged in its place.
