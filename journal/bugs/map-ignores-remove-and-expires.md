# The map and ATAK keep what a subject no longer says
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestWhatASubjectShowedGoesWithItInAnyOrderAndAcrossRestarts` in `internal/api/livemap`, and `TestWhatASubjectShowedGoesWithIt` in `internal/api/bridge/cotout`

**How it showed.** A feature stayed on the map, under "Live", after its subject was removed, replaced or had expired. `cot-out` kept such markers and alarms too. An urgent removal left its order up, and raised an alert about a photo.

**Cause.** Both programs read every update, and looked only at its body.

**Fix.** Each keeps the place of a subject's latest update among its removals, which already have a bound and a rule for branches. What is earlier under that subject goes, in any order of reading. An urgent removal is told as a cancellation.

Three choices went with it:

- A bridge's own labels end nothing. Else a silent unit would lose its last place, and an MQTT topic could carry only one feature.
- A crew's label ends nothing, so that its next position cannot hide its SOS.
- Expiry went by the times of live updates, and by the tablet's clock before the first. [That was wrong too](map-expires-by-the-tablets-clock.md).
