# The worst lag left out the tablet that was furthest behind
- State: fixed
- Kind: wrong
- Case: `record/worst-lag-leaves-out-the-slowest`, P2, P3
- Found by: an independent tester (a model)
- Test: `TestAReturningTabletIsNeverShownCurrentAndItsLagIsTheAgeOfWhatItLacks` in `internal/host/overview`

**How it showed.** The status said `worst_lag_s` 0 beside a tablet that was minutes behind. The page gave 7.8 s for a tablet that was 33 s out of date, and showed one that had just restarted as current.

**Cause.** The status used the governor's figure, which leaves out tablets that are catching up. The page divided packets by the present pace. A tablet reported before it had heard the post's head.

**Fix.** A tablet reports its own staleness, and makes no report until it knows it. The post's status takes the worst of the reports. The governor's figure is capped by what a report allows, since it read 437 s at a pace of 1.

**Wrong turns.** The tablet's own figure is only its uptime until it has once been current, so the case could not even be staged: it showed 15 s for a true 27. The post now dates what such a tablet lacks by its own record of its head.

**Cost.** Two more bytes in the report of a tablet that is 2 s behind.
