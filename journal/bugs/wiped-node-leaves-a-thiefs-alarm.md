# ATAK keeps a thief's picture if no node in reach knows his term
- State: fixed
- Kind: wrong
- Case: `wiped-node-leaves-a-thiefs-alarm`
- Found by: an independent tester (a model)
- Test: `TestBothSidesAlarmsAreShownIfNobodyKnowsATerm` and `TestACancellationFromATermThatNobodyKnowsHidesNoAlarmOfTheStream` in `internal/api/bridge/cotout`

**How it showed.** A tablet of the thief's side has its node's folder replaced while `cot-out` runs, and no other tablet of that side returns. ATAK keeps the false emergency, and lacks a true one that the thief had cancelled.

**Cause.** Nobody in reach can say whose that term was, so the notice has no `void`. It came with [keeping an honest branch's events](full-card-cancels-a-true-alarm.md).

**Fix.** Such a term's events hide none of the stream's, so the true emergency comes back. Its own alarms stay, and ATAK is told that they are NOT CONFIRMED. [Nobody in reach can know more](../judging-served-terms.md).
