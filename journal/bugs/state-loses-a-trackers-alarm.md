# A tracker's next position replaces its alarm in the state, so a late tablet never gets the alarm
- State: fixed
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestAnEventsSubjectIsItsUID` in `internal/api/bridge/cotin`

**Cause.** Both have one uid, and so had one subject.

**Fix.** `cot-in` gives an alert and its cancellation the subject `cot/UID/alert`. A uid that ends in `-9-1-1` is used for nothing else, and keeps its subject.

**Cost.** A program that asks for exactly `cot/UID` must ask for the other too. A deletion of the uid no longer replaces the alarm, so [the bridge adds a cancellation](deleted-alarm-stays-in-the-state.md). A tracker at a crew's `cot-out` is not covered by this fix.
