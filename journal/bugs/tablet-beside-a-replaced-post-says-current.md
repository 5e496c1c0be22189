# Nodes beside a replaced post said that they were current
- State: fixed
- Kind: wrong
- Case: `record/tablet-beside-a-replaced-post-says-current`, `map/live-beside-replaced-post`, `map/live-on-post-with-no-links`
- Found by: an independent tester (a model)
- Test: `TestNobodyIsCurrentBesideAPostThatHasNoQuorum` in `internal/host/overview`

**How it showed.** 20 s after a new post had accepted 100 updates, a tablet with none of them said `stale_s` 0.2, and its map said "Live".

**Cause.** Any rising stamp counted, and a post stamps for as long as it leads. The post itself always said 0.

**Fix.** A stamp counts only if it says that two witnesses have lately answered the post, and the post goes by the same. [What was heard lapses](../what-was-heard-lapses.md) has the design.

**Cost.** On a site with only one tablet in reach, both nodes now say that they are out of date.
