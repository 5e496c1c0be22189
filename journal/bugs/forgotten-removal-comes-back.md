# A late update brings back a feature whose removal was forgotten for room
- State: open
- Kind: wrong
- Case: none
- Found by: review
- Test: `TestALateUpdateBringsBackNoForgottenRemoval` in `examples/map`

**How it shows.** The map remembers about 150,000 removals, and `cot-out` 400,000 uids that it has dropped. An update that is older than a forgotten removal, and comes
after it from a branch or a mended hole, is drawn. It has been seen only with the limit lowered.

**Cause.** Memory is bounded, and ids are not. What is left of [the fix for a map full of removals](removed-features-fill-empty-map.md).

**Left to try.** Save the last number that was forgotten. When an update comes from before it, read the stream again from that update's place up to that number, as the map
does for a gap that is still unread. That needs a new format for the map's file. Turning such updates away was rejected, since it would drop recovered alarms.

**Meanwhile.** Remove the marker again.
