# An older value came back unmarked a day after its removal
- State: fixed
- Kind: wrong
- Case: `remains/old-value-returns-a-day-after-its-removal`
- Found by: a tester (a model)
- Test: `TestAValueAsOldAsAForgottenRemovalIsMarkedInEveryState`

**How it showed.** After 25 hours, a value with a lower stamp than the removal was in the exact state, with no mark.

**Cause.** The table forgets a removal after a day, and the post then took the subject for one that was never used. The state also dropped the mark `unjudged` from all values but crews'.

**Fix.** On a site that is over a day old, a value for a missing subject is `unjudged` if its stamp is over 23 hours old. The state and its pages keep that mark, in a bit that earlier releases ignore.

**What it cost.** Such a value is marked even if its subject was never removed. A removal whose stamp was over an hour ahead of the post's clock can still be passed unmarked.
