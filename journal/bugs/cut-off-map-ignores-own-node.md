# History that was out of reach hid the history that the node held
- State: fixed
- Kind: promise
- Case: `map/cut-off-map-ignores-own-node`, `clients/atak-misses-alert-on-its-own-disk`
- Found by: an independent tester (a model)
- Test: `TestWhatANodeHoldsIsReadWhateverIsOutOfReach` in `internal/api/backfill`

A map that was cut off drew none of 50 roads that its node served at once. On a tablet that had shed old photos, ATAK got none of the 21 events after them.

Both read steps of 1,000 updates, newest step first but each from its oldest update. The map waited on one step for ever, and `cot-out` tried the same step again from the same place.

They now share `backfill`. It first looks over all that is unread, and hops over each gap by the end that the node's status gives. After each stall the next look is four times as long, so a gap of a million updates takes a few looks.
Only then does it wait for the rest. `cot-out` says which updates are out of reach. Each look that stalls costs 1 to 2.5 s. See [the design](../pictures-in-any-order.md).
