# A tracker's alarm stays in the state if it is deleted at a bridge that has yet to learn of it
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestAnAlarmThatWasPassedByItsDeletionLeavesTheState`, which skips while it shows, and for the part that is fixed `TestADeletedAlarmThatOnlyAnotherBridgeHeardLeavesTheState` and `TestAnEndedAlarmLeavesTheState` in `internal/api/bridge/cotin`

**How it showed.** `cot-in` [cancelled a deleted alarm](deleted-alarm-stays-in-the-state.md) only if it had heard it, or found it in the state when it started, and only if it had no addressees.
Any other stayed in the state for a day. Once a position had replaced the deletion there, a late tablet showed the alarm until it had read the history.

**Cause.** The bridge looked at the state once.

**Fixed in part.** It goes on to read every urgent update, so it knows other bridges' alarms too, and cancels each for its own addressees.

**Ways that lost.** A cancellation with every deletion would sound on every map. To ask the node at each deletion would hold up the events behind it. A late cancellation could take the place of a newer alarm in the state.
To end a late alarm by its name, if two clocks put it before the deletion, was built and deleted: it [ended true alarms](alarm-just-after-a-deletion-is-ended.md).
[A second try](../lost/a-late-alarm-is-ended-by-name.patch) took the readers' own comparison, and a sender's time that was strictly earlier. It too was undone: clocks still decided an ending that nothing can take back, and it [kept the alarm in the state](late-alarm-cannot-be-deleted-from-the-state.md).

**Cost.** One reader of urgent updates for each bridge.

**Open.** An alarm that reaches the bridge only after its deletion, as after a split or an outage, stays in the state until it is deleted again. A late tablet learns of the deletion with the history. Nothing proves that such an alarm came first, and one that is wrongly kept does less harm than one that is wrongly ended.
