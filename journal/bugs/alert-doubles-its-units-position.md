# An alert that only a group's second bridge hears repeats its unit's position
- State: fixed
- Kind: wrong
- Case: `alert-doubles-its-units-position`
- Found by: an independent tester (a model)
- Test: `TestAnAlertPassesItsUnitsWithheldPositionAndNoOther` in `internal/api/bridge/cotin`, `TestAPositionThatAnAlarmHasJustPassedDoesNotReplaceIt` in `internal/base/cot`

**How it showed.** Two bridges hear a unit's position while the mesh is behind. Only the second hears an alert under the same uid. The position is published twice, in 10 of 10 units.

**Cause.** It came with [letting an alert take along its unit's withheld events](alert-waits-behind-a-withheld-position.md). The first bridge still has the position in its backlog, and never looks for copies.

**Fix.** A [named alert](../named-alerts.md) passes what is withheld, and readers put the two in order. The tester's script then found 0 of 10 positions twice.
