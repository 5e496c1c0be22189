# A call with a 0, 0 point among its properties vanished at a restart
- State: fixed
- Kind: wrong
- Case: `map/feature-vanishes-on-restart`
- Found by: an independent tester (a model)
- Test: `TestAPointAt00AmongThePropertiesTakesNothingOff` in `internal/api/livemap`

To clean up after an earlier release, the map searched each saved feature's whole text for such a point, in files of every format.

It now parses the geometry, and only in earlier formats. It decides afresh there, so a call that the third release had wrongly taken off comes back.
