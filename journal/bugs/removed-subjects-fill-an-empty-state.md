# Stamped removals filled a state that listed nothing
- State: fixed
- Kind: wrong
- Case: `programs/removed-subjects-fill-an-empty-state`
- Found by: a tester (a model)
- Test: `TestStampedRemovalsTakeNoRoomFromValuesAndTheOldestGiveWay`

**How it showed.** After 106,700 of them an order was refused, with advice to remove some subjects.

**Cause.** They weighed on the values' limit for a day.

**Fix.** They have 64 MiB of their own, and past that the oldest go. A stamp that one of those might have kept out is marked `unjudged`.

**What it cost.** A table can weigh twice as much.
