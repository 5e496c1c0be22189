# A MultiPoint at 0, 0 replaced a unit's last known place
- State: fixed
- Kind: promise
- Case: `map/unit-with-no-fix-moves-to-0-0`
- Found by: an independent tester (a model)
- Test: `TestNoPointOfAGeometryIsDrawnAt00` in `internal/api/livemap`

Only a plain Point was checked. Such points are now taken out of a MultiPoint or a collection too, and if nothing is left the unit keeps its place, marked as having no fix.
