# A forger whose ban had ended was trusted at once
- State: fixed
- Kind: promise
- Case: K25
- Found by: review
- Test: `TestAForgerWhoseBanHasEndedSpoilsNothingBeyondThoseWhoCaughtIt` in `internal/lab/sim`

Its neighbours mixed its data again until a block failed, and passed the spoilt mixtures on.

A node that banned it is now wary for as long again as the ban, once they link. `TestHonestLinksGetTheStreamPastAForgerThatNeverStops` with `-forgery-seeds 100` missed in 1 of 400 runs just before this, and in 0 after.
The 23 misses on record had mostly gone with other changes, so the gain there is slight. A first test, on one seed, passed without the fix too.

Two kinds of forger are still not named. [Finding a forger](../finding-a-forger.md#what-is-not-named) says why one cannot be without a signature on every frame. No forged data is delivered either way.

Cost: for that time the node takes each block from one neighbour.
