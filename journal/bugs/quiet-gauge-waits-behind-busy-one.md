# A window that a backlog had opened let a later burst past the turn-taking
- State: fixed
- Kind: promise
- Case: `bridges/quiet-gauge-waits-behind-busy-one`
- Found by: an independent tester (a model)
- Test: `TestAWindowThatIsNoLongerFilledShrinks` in `internal/api/bridge`

**How it showed.** A quiet gauge waited 27 s behind 930 frames.

**Cause.** The window shrank only as messages were accepted.

**Fix.** Each second it is cut to twice what it has held. The gauge now waits 2.7 s.

**Cost.** Each burst opens the window anew.
