# A tracker's cancellation hid the position that it sent next
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestACrewsCancellationLeavesItsTrackerOnTheMap` in `internal/api/livemap`, and `TestACrewsCancellationLeavesItsTrackerInATAK` in `internal/api/bridge/cotout`

**How it showed.** A crew's trackers each cancel and at once give a position. 2 of 5 are then on no screen until they next report (3 of 3 runs).

**Cause.** A crew's urgent and routine reports pass each other, and a cancellation hid all of its uid that was before it in the stream.

**Fix.** A crew's cancellation ends only the alert.

**Cost.** A position from before the alarm shows again when that is cancelled.
