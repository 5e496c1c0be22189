# A `cot-in` that was starting repeated multicast events
- State: fixed
- Kind: wrong
- Case: `starting-bridge-repeats-multicast-events`
- Found by: a tester (a model)
- Test: `TestAnEventThatCameAsTheBridgeStartedIsLookedForBeforeItsFirstCount`

**How it showed.** Up to 16 markers that reached a spare's bridge as it started came twice, with no mark.

**Cause.** They had lain in the socket since before the first look at the stream. The search for the other bridge's copy began at that look's count, which was past it.

**Fix.** For the first three seconds the search begins further back, as it does before any node has answered.
