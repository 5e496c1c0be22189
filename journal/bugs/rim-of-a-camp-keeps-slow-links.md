# A tablet on the rim of a large camp kept slow links, and was the cut of the whole site
- State: fixed
- Kind: promise
- Case: its test
- Found by: a developer (a model), in a run of 6,000 real processes
- Test: `TestATabletOnTheRimOfACampGivesUpSlowLinksThatAreTheCut`

**How it showed.** One tablet held three links of about 45 where it could have had links of 400, and held the post to 533 a second under a load of 600. A simulated site of 276 does the same on three seeds of eight.

**Cause.** A pair is rare if few of the names that its ends hear are shared, as across a river. That share is small beside any large camp too. A rare link was priced by the sure part of the view alone, which was never low enough for a faster link to replace it.

**Fix.** A rare link is priced as any other if the post is holding back, the tablet's own links are that cut, and a much faster link is on offer (`leftInView` in `peers/price.go`). The three seeds accept 27,600 to 27,800 of 27,800, from 24,600 to 24,900.

**What it cost.** Nothing that was measured. The swap is not quick: on the test's site it comes 35 s after the load.
