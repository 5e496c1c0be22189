# An urgent removal read just like the call that it closed
- State: fixed
- Kind: wrong
- Case: `map/urgent-removal-reads-as-new-call`
- Found by: an independent tester (a model)
- Test: `TestAnUrgentUpdateIsPutInWords` in `internal/api/livemap`

"Has been taken off the map" was added only to a removal with no properties. It now follows the name of any removal that has an id.
