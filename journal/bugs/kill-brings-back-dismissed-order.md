# A kill brought back a dismissed order, and hid the standing one
- State: fixed
- Kind: wrong
- Case: `map/kill-brings-back-dismissed-order`
- Found by: an independent tester (a model)
- Test: `TestADismissalIsSavedBeforeItIsAnswered` in `internal/api/livemap`, `TestTheMapIsTheSameInAnyOrderOfReading` in `internal/api/livemap`

Saves are paced to 50 KB a second, so a large map went minutes without one. That loses nothing that the node can give again, but it cannot give a dismissal.

Alerts now have a file of their own, saved before a dismissal is answered and within half a second of a new order. They are saved before the features, so the cursor never passes an unsaved order.

That file can be ahead of the features, which opens a new gap: a thief's order is saved, the map is killed, and its saved cursor is from before the fork. So the alerts keep a cursor too, and the map reads on from the later one.
It costs a synced write for each urgent update.
