# An offer in a hole held up its lane for good
- State: fixed
- Kind: hang
- Case: `bridges/hole-stops-bridge-for-good`
- Found by: an independent tester (a model)
- Test: `TestWhatThePostTookInAHoleHoldsNothingUp` in `internal/api/bridge`

**How it showed.** 0 of 20 new markers got through in 75 s.

**Cause.** The stream waited for updates that the post called unreadable.

**Fix.** It passes over them, and counts them.

**Cost.** None measured.
