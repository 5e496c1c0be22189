# A removed marker stays in ATAK if it was both broadcast and sent to one crew
- State: fixed
- Kind: wrong
- Case: `screens2/removed-marker-stays-in-atak`
- Found by: an independent tester (a model)
- Test: `TestRemovingACrewsMarkerEndsEachSendingOfIt` in `internal/api/livemap`

**How it shows.** It takes plain use. The tester saw this: a crew broadcasts a marker, and also sends it to one crew. The dispatcher removes it, and it leaves the map and the addressee's ATAK. Every other ATAK keeps it, a new client gets it, and the screen has nothing left to remove.

**Cause.** Each list of addressees has a report of its own, and the dispatcher's removal ends only the one that the map shows.

**Fix.** The dispatcher first ends each earlier report of that uid. That costs one update for each.
