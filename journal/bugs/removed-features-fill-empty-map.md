# Removed features filled an empty map
- State: fixed
- Kind: promise
- Case: `map/removed-features-fill-empty-map`
- Found by: an independent tester (a model)
- Test: `TestWhatHasComeAndGoneKeepsNothingOut` in `internal/api/livemap`, `TestTheMapIsTheSameInAnyOrderOfReading` in `internal/api/livemap`

Each removal counted against the 64 MiB for good, so after about 310,000 no new feature was drawn.

Removals now have 32 MiB of their own, and the oldest are forgotten. A removal is needed while an earlier update is unread, so the map then reads that stretch again from its start. With room for six removals, the model test fails without that step.

Past about 150,000 removals, an update that comes still later, from a branch or a mended hole, can bring a forgotten one back.
