# A new term made healthy tablets behind or silent
- State: fixed
- Kind: wrong
- Case: P9
- Found by: an independent tester (a model)
- Test: `TestANewTermMakesNoHealthyTabletBehindOrSilent` in `internal/host/overview`

**How it showed.** After a restart, idle tablets were behind for 2 to 5 s. After a second promotion of one node, "Reports have stopped from 12 tablets".

**Cause.** A tablet sets its flag for catching up at a term's first stamp, and the post kept the reports of its earlier time as post.

**Fix.** A tablet that lacks nothing is not behind. Reports from before the node last became the post count as not heard yet.

**Cost.** None that was measured.
