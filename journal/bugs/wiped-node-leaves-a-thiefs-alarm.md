# ATAK keeps a thief's picture if no node in reach knows his term
- State: open
- Kind: wrong
- Case: `wiped-node-leaves-a-thiefs-alarm`
- Found by: an independent tester (a model)
- Test: `TestACancellationFromATermThatNobodyKnowsHidesNoAlarmOfTheStream` in `internal/api/bridge/cotout` (skips while it shows)

**How it shows.** A tablet of the thief's side has its node's folder replaced while `cot-out` runs, and no other tablet of that side returns. ATAK keeps the false emergency, and lacks a true one that the thief had cancelled.

**Cause.** Nobody in reach can say whose that term was, so the notice has no `void`. It came with [keeping an honest branch's events](full-card-cancels-a-true-alarm.md).

**Why that fix is kept.** The old rule cancelled true emergencies after a plain split. This takes a theft, a wiped node, and a crew that stays away.

**Why it is open.** The bridge cannot tell this from an honest branch whose tablets are away, where a cancellation is true and the alarm real. It could show both sides' alarms in that case. That was not tried.
