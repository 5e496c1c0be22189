# An alert that only a group's second bridge hears repeats its unit's position
- State: open
- Kind: wrong
- Case: `alert-doubles-its-units-position`
- Found by: an independent tester (a model)
- Test: `test/open/connectors/alert-doubles-its-units-position.py`

**How it shows.** Two bridges hear a unit's position while the mesh is behind. Only the second hears an alert under the same uid. The position is published twice, in 10 of 10 units.

**Cause.** It came with [letting an alert take along its unit's withheld events](alert-waits-behind-a-withheld-position.md). The first bridge still has the position in its backlog, and never looks for copies.

**Why that fix is kept.** Without it the alert waits for the overload to end, which is worse.

**Why it is open.** Dropping the withheld position would lose it if the first bridge had not heard it. Letting the alert pass it would break the unit's order. Neither was tried.
