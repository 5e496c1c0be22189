# A restarted `cot-in` took its own earlier update for another bridge's copy of a new event
- State: fixed
- Kind: loss
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestARestartedBridgeTakesNoEventOfItsOwnForAnothersCopy` in `internal/api/bridge/cotin`

**How it showed.** A gate sent closed, open and, once the post was down, closed again, with no `time`. The bridge was restarted, and dropped the last.

**Cause.** Only memory told which updates already stood for an event. Also, an update was matched to waiting events before offered ones, which are older.

**Fix.** An event saves the cursor of the last equal one, and only a later update can be its copy. Events are matched in the order of their arrival.

**Cost.** A spool's records gain an optional field.
