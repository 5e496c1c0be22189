# A `slow_card` fault with no `until` never let the simulation end
- State: fixed
- Kind: hang
- Case: none
- Found by: a tester (a model)
- Test: `TestAMistakeInATrialsFileIsNamed`

**Cause.** The card's recovery was scheduled for never, and a run ends only after its last action.

**Fix.** The trial is refused, as one with a `starved` fault and no `until` is.
