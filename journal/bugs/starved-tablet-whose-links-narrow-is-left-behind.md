# A tablet that loses a link while it is short of processor time does not slow the post for those that are left
- State: open
- Kind: promise
- Case: none
- Found by: a developer (a model), while fixing [the bug of a starved start](tablet-starved-from-its-start-is-left-behind.md)
- Test: `TestAStarvedTabletWhoseLinksNarrowSlowsThePost` in `internal/lab/sim`, which skips while it shows

A starved tablet shows that its links are full against their best rates since it was last run in time. If they are lost or slow down meanwhile, it falls behind for as long as the load is above them. It loses nothing. That showed in 8 of 12 runs. By reading, the same holds in a crowd.

**Left to try.** What it can send on those links does not depend on its own queues, so a collapse of that could lower the best rates.
