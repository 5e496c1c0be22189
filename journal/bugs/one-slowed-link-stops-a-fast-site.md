# After a link falls from 10,000 to 40, its tablet is late for many minutes
- State: open
- Kind: promise
- Case: `mesh/one-slowed-link-stops-a-fast-site`
- Found by: an independent tester (a model)
- Test: `test/open/links/slowed-link-leaves-a-tablet-late.py`, and for the part that is mended `TestASwampedTabletLeavesTheOthersTheirRate` in `internal/lab/sim`

The others got 1 update a second. With [the rule for a swamped tablet](late-tablet-after-a-burst-stalls-the-post.md) and [a link that is kept full](shaped-link-is-left-idle.md), they get 34 or 35, where 34 is due.

The tablet itself still breaks `delay` and `admission`, since it lacks over 100 s of the cut. The window lets a quarter of a second of the stream out, which is 2,500 packets, and the stream goes on
until the ceiling arrives. To clear in a minute, under 1,800 could be on their way, which is less than the time between two reports at 10,000 a second. So tablets would have to report every few hundred packets,
and the governor act on each report. That has not been tried. It takes a stream far above the 400 a second of a radio.

**Traced.** 5,500 packets go in during the 0.6 s before the room is taken. The tablet's word then waits in its radio for over 0.8 s, so the post forgets it and makes 1,000 more.

**Proof, for far links only.** Let 10,000 be offered a second, and let the way from the post to that link take 0.17 s. To keep `rate`, a post that admits evenly sends at least 8,500. At the fall, 1,445 to 1,700 packets are on their way,
which is a short backlog. For 0.17 s more the post cannot tell this run from one with no fall. That makes at least 2,890, and the link clears only 2,600 in the minute and the 5 s that are allowed.
The test's links are near, so this does not cover it.
