# A late event brings back a marker whose removal `cot-out` forgot for room
- State: open
- Kind: wrong
- Case: none
- Found by: review
- Test: `TestALateEventBringsBackNoForgottenMarker` in `internal/api/bridge`

**How it shows.** `cot-out` remembers 400,000 uids that it has dropped. An event that is older than a forgotten removal, and comes
after it from a branch or a mended hole, is served. It has been seen only with the limit lowered.

**Cause.** Memory is bounded, and ids are not. What is left of [the fix for a map full of removals](removed-features-fill-empty-map.md).

**Left to try.** Look the removals up in the stream, as [the map now does](map-forgets-a-removal.md). Turning such events away was rejected, since it would drop recovered alarms.

**Meanwhile.** Remove the marker again.
