# The end of a geofence's alert was called the end of an SOS
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestTheEndOfAnotherAlertIsNotCalledTheEndOfAnSOS` in `internal/api/livemap`

**How it showed.** A crew with an SOS on deletes its geofence alert. The panel's newest line is 'The crew "tablet-1" has ended its SOS'. The SOS's mark and line stay.

**Cause.** The map had one sentence for every cancellation, which does not say what kind of alert it ends.

**Fix.** Only the end of the map's or ATAK's own SOS is called that. Any other is named by its uid, which needs no memory of the alert.

**Cost.** The end of a tracker's SOS reads "has ended the alert".
