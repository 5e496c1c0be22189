# The post nearly stops for a district that returns behind two gates
- State: open
- Kind: promise
- Case: its test
- Found by: [a comparison of returns with and without huddles](../huddles.md#huddles-and-returns)
- Test: `TestThePostGoesOnForADistrictBehindTwoGates` in `internal/lab/sim`, which skips while it shows

**How it shows.** A district returns after a minute, behind two tablets on links of 100, under a load of 170. On 5 seeds of 24 the post slows, and those that stayed are 6 to 15 s stale.
With 70 tablets it slows in 4 runs of 8, and they are up to 20 s stale. Huddles make it no more frequent. `TestAGateKeepsTheLinksThatItsStreamNeeds` has two seeds on which it does not show.

**Cause.** On the test's seed the post names a tablet of the district as its limit for 30 s. In the runs that were read, it falls to about 10 packets a second while no current tablet lags.
That fits the ceiling for a short backlog (`ceiling` in `admit/catchup.go`), which must be gone in a minute. The district lacks 10,200 packets, and its crossings could gain about 220 a second on the stream, so it should need no ceiling.
It [gains less than that](district-behind-two-gates-slows-the-post.md), for a reason that has not been traced. No fix has been tried.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out absences.
