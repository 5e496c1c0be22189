# A bridge that woke from a pause published what its successor already had
- State: fixed
- Kind: wrong
- Case: `clients/paused-mqtt-bridge-repeats-old-readings`
- Found by: an independent tester (a model)
- Test: `TestNothingIsOfferedUnderALeaseThatHasLapsed` in `internal/api/bridge`

**How it showed.** After a pause of 12 s, the readings in its socket came again, behind newer ones.

**Cause.** It looked at its lease only twice a second, and sent at once what it read.

**Fix.** The outbox makes no new offer under a lease that has lapsed, by either clock.

**Cost.** None measured.
