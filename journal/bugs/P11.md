# The map zoomed out to the world for a site across 180 degrees
- State: fixed
- Kind: promise
- Case: P11
- Found by: an independent tester (a model)
- Test: `TestASiteOnBothSidesOf180DegreesIsFramed` in `internal/api/livemap`

Two points 1 km apart were drawn at opposite edges of the world. When half of the features are within 20 degrees of that line, the page now draws western longitudes east of it. Other sites are drawn as before.
