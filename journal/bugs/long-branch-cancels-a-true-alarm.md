# `cot-out` cancelled a true emergency whose recovered copy it had yet to read
- State: fixed
- Kind: wrong
- Case: `long-branch-cancels-a-true-alarm`
- Found by: an independent tester (a model)
- Test: `TestABranchIsTakenBackOnlyOnceItsPostIsRevoked` in `internal/api/bridge/cotout`

**How it showed.** A branch of 100,000 events came back faster than the bridge read it. ATAK was sent a cancellation of an accepted emergency, and a true chat message was withdrawn.

**Cause.** The bridge took what it had not yet read again for gone, once its node had nothing left to recover.

**Fix.** [That rule is deleted](full-card-cancels-a-true-alarm.md). Waiting for the reader would have mended only this case.

**Cost.** As there.
