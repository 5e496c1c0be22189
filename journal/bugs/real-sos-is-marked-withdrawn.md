# A true SOS that a stolen spare had accepted read WITHDRAWN, beside its second copy
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestACallThatAThiefAcceptedIsNeverWithdrawnAndShowsOnce` in `internal/api/livemap`

**Cause.** The map knew an alert by its place in the stream, and a report that its tablet sends again has a new place.

**Fix.** A report is known by its sender, its time of sending and its body, as in `cot-out`. A crew's call is never withdrawn, since "Do not act on it" is the worse mistake.

**Cost.** A call that a thief made up stays NOT CONFIRMED until somebody acknowledges it.
