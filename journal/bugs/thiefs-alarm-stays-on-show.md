# A thief's false alarm or marker can stay on show as NOT CONFIRMED, and a made-up SOS is never withdrawn
- State: open
- Kind: security
- Case: N96
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestACallThatAThiefMadeUpGoes` in `internal/api/livemap`

A thief's false alarm or marker stays on show, as NOT CONFIRMED, if it [names a missing branch](honest-event-that-a-thief-recovered-is-taken-back.md). So it does if the revocation was unsure, if part of the term was republished, or if [the node forgot the term first](thiefs-alarm-stays-once-its-term-is-forgotten.md). A made-up SOS is never withdrawn, which is the part that the test shows.

**What was weighed.** In each case a screen has the same updates and verdicts for a true event. To take them back [withdrew a true SOS](real-sos-is-marked-withdrawn.md). A cure needs a proof of origin from the node, for each report and each recovered update. That has not been built.
