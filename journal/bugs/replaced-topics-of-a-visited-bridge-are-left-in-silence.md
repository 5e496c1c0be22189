# A bridge whose topics are all replaced leaves their readings, if another bridge has read its session before
- State: open
- Kind: loss
- Case: `edge7/replaced-topics-of-a-visited-bridge-are-left-in-silence`
- Found by: an independent tester (a model)
- Test: `TestABridgeTellsOfASessionThatItLeavesThoughAnotherHasReadIt` in `test/system/bridges`, which skips while the silence shows

**How it shows.** One bridge is stopped while a second first starts, and [reads what waits in its session](replacing-every-topic-leaves-readings-behind.md). More readings come, and the first then starts with all its topics replaced. It publishes none of those.

**Cause.** A session is read in that way only once.

**Fixed in part.** The bridge may now name the session, as 89f110f did. Its test passed once and failed once, so it is still sometimes silent. That is not traced. The broker keeps the readings for seven days, and a bridge with the old topics gets them.
