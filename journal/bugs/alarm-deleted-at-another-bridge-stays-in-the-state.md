# A tracker's alarm stays in the state if it is deleted at a bridge that does not know of it
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestADeletedAlarmThatOnlyAnotherBridgeHeardLeavesTheState` in `internal/api/bridge/cotin`

`cot-in` [cancels a deleted alarm](deleted-alarm-stays-in-the-state.md) only if it has heard it, or found it in the state when it started, and only if it has no addressees.
Any other stays in the state for a day. If a position replaces the deletion there, a late tablet shows the alarm until it has read the history.

**What was weighed.** A cancellation with every deletion would sound on every map. To ask the node at each deletion would hold up the events behind it, and has no answer while the node is down.
