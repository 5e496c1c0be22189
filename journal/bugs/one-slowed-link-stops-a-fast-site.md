# After a link falls from over 12,000 packets a second to 40, its tablet is late for many minutes
- State: open
- Kind: promise
- Case: `mesh/one-slowed-link-stops-a-fast-site`
- Found by: an independent tester (a model)
- Test: `test/open/links/slowed-link-leaves-a-tablet-late.py`, and for the parts that are mended `TestATabletWhoseCableFallsToTheSlowestLinkIsCurrentInAMinute` and `TestASwampedTabletLeavesTheOthersTheirRate` in `internal/lab/sim`

The others got 1 update a second. With [the rule for a swamped tablet](late-tablet-after-a-burst-stalls-the-post.md) and [a link that is kept full](shaped-link-is-left-idle.md), they get 34 or 35, where 34 is due.

The tablet itself broke `delay` and `admission`, since it lacked over 100 s of the cut. The window let a third of a second of the estimate out, and widened as the tablet's answers came later. So 6,500 packets went in.

**Mended in part.** [The bound](../one-bound-on-the-backlog.md) lets about 2,050 out, whatever the estimate and the round trip say. The site keeps every promise on 19 seeds of 20.

**Cost.** Five real processes on loopback carry 31,200 updates of 1 kB a second, from 35,400. After such a fall the whole site all but stops for up to a minute, since that backlog is now short enough to be owed.

**Why it is open.** On seed 18 the post is clearing a pile at 19,000 a second when the link falls. Over about 12,000, the bound must allow more than 2,400 packets, since the post acts only every 50 ms. It would have to act on each report.

**Proof, for far links only.** Let 10,000 be offered a second, and let the way from the post to that link take 0.17 s. To keep `rate`, a post that admits evenly sends at least 8,500. At the fall, 1,445 to 1,700 packets are on their way,
which is a short backlog. For 0.17 s more the post cannot tell this run from one with no fall. That makes at least 2,890, and the link clears only 2,600 in the minute and the 5 s that are allowed.
The test's links are near, so this does not cover it.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out links whose rates change.
