# `cot-in` took an old update for another bridge's copy of a new event
- State: fixed
- Kind: loss
- Case: `clients/lone-cot-in-drops-a-new-group-event`
- Found by: an independent tester (a model)
- Test: `TestAnEarlierEventIsNotTakenForAnotherBridgesCopy` in `internal/api/bridge/cotin`

**How it showed.** A gate's marker said closed, open, and then closed while the node was down. The last was dropped.

**Cause.** An event's key left out times that its sender had written, any of the last 16,384 updates could match it, and one match dropped every equal event.

**Fix.** Only a time that the bridge fills in is left out. An update stands for one event, and never if it is the bridge's own. Where the stream gives no bound, it must have arrived no more than three seconds earlier.

**Cost.** An event that is heard before any node answers comes twice if the two bridges' clocks differ by more than that.
