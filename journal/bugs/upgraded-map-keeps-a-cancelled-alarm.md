# An upgraded map kept the marker of a cancelled alarm
- State: fixed
- Kind: wrong
- Case: `releases/upgraded-map-keeps-a-cancelled-alarm`
- Found by: a tester (a model)
- Test: `TestAnAlertThatAnEarlierReleaseSavedIsOneAlertAndEnds`

**How it showed.** One alert had two red markers, and its cancellation took away one.

**Cause.** The fifth release saved an alarm among its other features, and the converter took it for a plain thing.

**Fix.** The converter goes by the event that the feature was drawn from.

**What it cost.** Nothing.
