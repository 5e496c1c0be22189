# A tablet whose links slow down while it is short of processor time may not slow the post
- State: open
- Kind: promise
- Case: none
- Found by: a developer (a model), while fixing [the bug of a starved start](tablet-starved-from-its-start-is-left-behind.md)
- Test: `TestAStarvedTabletWhoseLinksNarrowSlowsThePost` in `internal/lab/sim`, which skips while it shows

A starved tablet shows that its links are full against their best rates since it was last run in time. If they narrow meanwhile, it falls behind for as long as the load is above them. It loses nothing.

**Mended in part.** What it can send on those links does not depend on its own queues, so a fall of that by 30% now lowers the best rates. `TestAStarvedTabletThatLosesALinkSlowsThePost` shows it.
With a link lost, the post slows in 5 runs of 6, from 2, and in the other the tablet takes only 341 of 400.

**What is left.** With both links slowed from 400 to 60, the post slows in 3 runs of 6, from 2. That was not traced. By reading, the same holds in a crowd.
