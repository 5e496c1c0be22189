# A half-full map refused its first feature with no id
- State: fixed
- Kind: promise
- Case: `map/half-full-map-refuses-feature-without-id`
- Found by: an independent tester (a model)
- Test: `TestFeaturesWithIDsLeaveRoomForThoseWithout` in `internal/api/livemap`, `TestAnEarlierUpdateDoesNotStandInForOneThatWasLeftOut` in `internal/api/livemap`

The half that is meant for features with no id was compared with the count of all features. They are now counted apart.

A full map had a second fault: it could leave out a unit's latest position, and draw an earlier one once there was room. What is left out now keeps its place.
