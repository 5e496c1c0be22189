# A cancellation for one addressee takes its uid's alarm for another off the map
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `test/open/screens2/addressed-cancellation-clears-the-map.py`

**How it showed.** One uid had an alarm for BOAT1 and one for BOAT9. The first was cancelled, with no fault. The state kept BOAT9's, and the map had none.

**Cause.** From reading: the map has one feature and one alarm for a uid, and any cancellation of that uid removes them (`internal/api/livemap/events.go`).

**Tried.** Nothing, for lack of time. The map needs an alarm for each set of addressees, as the state has.
