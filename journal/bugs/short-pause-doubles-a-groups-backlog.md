# A short pause of one `cot-in` doubled a group's backlog
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestNoRoutineEventIsLetGoWhileABridgeThatStandsStillMayHaveTheLease`, `TestWhatWasLetGoWithoutALeaseIsWithheldAgainWhenTheFirstBridgeGoesOn`, `TestABridgeThatWakesOffersNoGroupsEventBeforeItHasLooked` in `internal/api/bridge/cotin`

**How it showed.** Two bridges heard one group, and 2,000 markers waited for a slow mesh. The one with the lease stood still for 4.5 s, and over 1,000 came twice. After a pause of 10 s, up to 33 did.

**Cause.** After three quiet seconds the second bridge let go of its whole backlog, and never looked for those events again. The first still had its lease. After a long pause, the first also made new offers before it had asked for the lease.

**Fix.** A bridge with no lease waits longer than a lease lasts, so a first bridge that stands still has gone on or lost it. The second also searches the stream for every event until it has offered it, and stops when another's late copy appears.
No bridge makes an offer if it has not asked for the leases in five seconds.

**Wrong turns.** At first the wait was longer only after a late copy had been seen. A pause of 3.3 s just as 600 markers came then still doubled 401, since a post takes in far more than it has accepted.

**Cost.** A routine event that only the second bridge has heard waits nine seconds, where it waited three. Emergencies and chat still wait three, so [one can come twice](slow-alert-of-a-group-comes-twice.md).
