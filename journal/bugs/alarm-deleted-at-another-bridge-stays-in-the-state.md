# A tracker's alarm stays in the state if it is deleted at a bridge that has yet to learn of it
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestADeletionOutlastsItsBridge`, which skips while it shows, and for the part that is fixed `TestADeletedAlarmThatOnlyAnotherBridgeHeardLeavesTheState`, `TestAnAlarmThatComesAfterADeletionStandsUntilTheNext` and `TestAnEndedAlarmLeavesTheState` in `internal/api/bridge/cotin`

**How it showed.** `cot-in` [cancelled a deleted alarm](deleted-alarm-stays-in-the-state.md) only if it had heard it, or found it in the state when it started, and only if it had no addressees.
Any other stayed in the state for a day. Once a position had replaced the deletion there, a late tablet showed the alarm until it had read the history.

**Cause.** The bridge looked at the state once.

**Fixed in part.** It goes on to read every urgent update, so it knows other bridges' alarms too, and cancels each for its own addressees.
An alarm that reaches it only after the deletion, as after a split or an outage, is ended by its name. That takes the readers' own comparison, and a sender's time that is strictly earlier.
So the bridge ends only what every screen with both updates already hides. On real processes, an alarm that had waited in a dead post's bridge was ended, while its neighbour and its uid's next alarm stood.

**Ways that lost.** A cancellation with every deletion would sound on every map. To ask the node at each deletion would hold up the events behind it. A late cancellation could take the place of a newer alarm in the state.
A first ending by name had a comparison of its own, and [ended true alarms](alarm-just-after-a-deletion-is-ended.md).

**Cost.** One reader of urgent updates for each bridge, and a value with no expiry for each alarm that is so ended.

**Open.** A bridge forgets its deletions when it stops, and an alarm of the deletion's very time is not ended. A late tablet then learns of the deletion with the history.
