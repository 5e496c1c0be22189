# A promoted spare whose clock is ahead makes values expire early, with no warning
- State: fixed
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestAnySpareGoesOnFromThePostsTimeUntilItsClockIsSet`

**Cause.** Only a stand-in went on from the post's time.

**Fix.** Every spare does. A promoted one turns to its own clock once that is set, or it restarts.

**Cost.** A promoted spare with a right clock keeps to a post's wrong time until then. [A spare that has heard no packet being made](restarted-spare-goes-by-its-own-clock.md) still uses its own.
