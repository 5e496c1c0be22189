# A crew got no alert when its SOS was removed
- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model)
- Test: `TestACrewHearsThatItsCallIsRemoved`

**How it showed.** Only the small words on the SOS button changed.

**Cause.** A removal is routine, and a crew's own call never rings on its tablet.

**Fix.** The crew's map raises an alert of its own when it sees its standing call removed.

**What it cost.** Nothing.
