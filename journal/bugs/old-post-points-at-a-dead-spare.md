# The old post's page pointed publishers at a dead spare
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestThePageSaysHowItsNodeStandsWithThePost` and `TestAReplacedPostsPageSaysWhenItIsOutOfDate` in `internal/api/httpapi`

**How it showed.** For 3 s after a second promotion, it named the first spare. Separately, a healthy tablet's page never said that it was well.

**Cause.** The page named the holder of the node's term, whether or not that was heard, or was being replaced.

**Fix.** It points only at a post that is heard and that no newer ballot replaces. A tablet that is current and has no trouble says that all is well.
