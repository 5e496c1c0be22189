# A team's order waited for ever for a crew that was off duty
- State: fixed
- Kind: wrong
- Case: S18
- Found by: a tester (a model)
- Test: `TestMarksLeaveTheOrdersTheirCountsAndATeamsListCanEmpty`

**How it showed.** It stayed at "3 of 4", also after a tablet had been replaced as the manual says.

**Cause.** Only an order to all listed such crews apart.

**Fix.** Every order does, unless it names that crew's own call sign.

**What it cost.** Nothing.
