# A tablet whose clock went back left its older report in the state, though no disk was lost
- State: fixed
- Kind: wrong
- Case: `record3/old-report-beats-a-new-one-by-the-tablets-clock`
- Found by: an independent tester (a model)
- Test: `TestAClockThatIsSetBackOrdersNoReportsOfOneDisk` in `internal/lab/sim`

**How it shows.** A crew reports "all well" while its clock is ahead. The clock is put right, and the tablet restarts four times. It reports "taking water" while the post restarts, and every state keeps "all well". 89f110f does not have this.

**Cause.** A rank names only the last three of the runs that it has passed. Across a change of term nothing else proved the order, so the tablet's clock overruled the higher rank.

**Fix.** While its clock is behind the time on any report that it remembers, a tablet names the earlier runs that it has passed too.

**Cost.** Up to 256 more bytes in each report with a subject, for that long. A rank still names at most 64 runs.
