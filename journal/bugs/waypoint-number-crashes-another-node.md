# Crashing waypoint 003 crashed 004
- State: fixed
- Kind: wrong
- Case: `lab/waypoint-number-crashes-another-node`
- Found by: an independent tester (a model)
- Test: `TestAScenarioTakesAFileOfPlacesAndKeepsTheirNames` in `internal/lab/scenario`

**How it showed.** With places named 001 to 005, `nodes: [003]` was taken for node 3.

**Cause.** A bare number was always an index.

**Fix.** In a file, a number that is also another node's name is refused. `Encode` writes the name in quotes there, so that its output is never refused. A run's records are read as before, since older ones have bare numbers.

A scenario's file of places also had its notes dropped, so `sim` never said that it had taken the first place for the post. It now prints them.
