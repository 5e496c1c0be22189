# A dip in a crowd's count held the post to 120 packets a second for 16 s
- State: fixed
- Kind: promise
- Case: its test
- Found by: the long tests
- Test: `TestACrowdThatIsAllHeardAgainDoesNotRestrainThePost` and `TestLinksBetweenCellsAreNotHeldToAShareOfACell`

**How it showed.** Three cells in a row carry about 810 updates a second. On one seed of three they read 175, after a change to polls had moved the start's timing.

**Cause.** A crowd's channel is full while it links, so the post took a flow of 2 a second for the cut. Its count of tablets then dipped, and it [held back as for a crowd that has gone](post-races-ahead-of-a-crowd-that-is-cut-off.md). It went on doing so when all were heard again.

**Fix.** That limit lifts while the whole crowd is heard and none of it is behind (`noteReturn` in `admit/restraint.go`).
Setting no limit in the first 8 s broke a kept trial. Setting one only while offers wait changed nothing.

**What it cost.** Nothing that was measured.
