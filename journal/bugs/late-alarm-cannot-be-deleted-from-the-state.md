# An alarm that `cot-in` had ended by its name could not be deleted from the state
- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model), on the real programs
- Test: `TestALateAlarmCanBeDeletedWhateverTheClocksSay` and `TestDeletionsOfMarkersMakeNoAlarmForgotten` in `internal/api/bridge/cotin`

**How it showed.** An alarm waited in one bridge while the post was down, and its tracker was deleted at another. Once published, it stayed under `cot/T1/alert` through two more deletions. No release had this.

**Cause.** The second bridge published under `ended/`, which takes nothing out of the state, and did not note the alarm. So later deletions found nothing to cancel.
It also kept a record for every deleted uid, so that 32,768 deletions of markers made it forget a standing alarm.

**Fix.** The ending by name [is undone](../lost/a-late-alarm-is-ended-by-name.patch). The bridge notes each alarm that it learns of, keeps nothing of deletions, and publishes nothing under `ended/`.

**The way that lost.** To note the alarm as well would have passed the case. But two wrong clocks could still have ended a true alarm for good.

**Cost.** An alarm that reaches a bridge only after its deletion [stays in the state](alarm-deleted-at-another-bridge-stays-in-the-state.md) until it is deleted again.
