# A breach of a geofence hides an alarm that has the same uid
- State: open
- Kind: wrong
- Case: none
- Found by: a tester (a model), on the real programs
- Test: `test/open/screens2/passed-breach-hides-an-alarm.py`

**How it showed.** A tracker's breach came after its alarm, either because it was later or because its connection was passed. It took the alarm's place in the state and on the panels. Once it was stale, a late ATAK had no alert.
89f110f loses the alarm in the state too, but keeps the late ATAK's alert.

**Cause.** Both have the subject `cot/UID/alert`, and one slot in `cot-out`. The later stands.

**Tried.** Nothing was built, for lack of time. Breaches need a subject and a slot of their own, and one cancellation must then end both, in `cot-in`, `cot-out`, the map and crews' reports.
To hold back the breach while the bridge remembers an alarm would be smaller, but such a rule [has hidden true alerts before](removed-alarm-hides-the-next.md).
