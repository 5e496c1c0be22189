# The removal of an old SOS took a new one off every map
- State: fixed
- Kind: wrong
- Case: `tablet/removal-of-an-old-sos-takes-a-new-one`
- Found by: a tester
- Test: `TestEveryMapEndsWithWhatStands` in `internal/api/livemap`

Every SOS of a crew had one id, and the recovered removal had the higher number. The removal now names the report that the dispatcher saw at the first tap: see [the judge](../one-judge-for-the-screens.md).
