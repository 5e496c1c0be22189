# A picture's test failed now and then under the race detector
- State: fixed
- Kind: promise
- Case: its test, with `-race -cpu 4`, about one run in thirty
- Found by: repeating each test that runs in virtual time
- Test: `TestNoValueIsServedThatTheStateReplacesOnItsWayToBeingExact` in `internal/api/picture`

**Cause.** The tests' screen changed the size of the picture's cache with no lock. This test looks at the screen from the watch's goroutine, at the same virtual instant as `FollowState` reads that size. The product never changes it.

**The fix.** The helper takes the picture's lock.
