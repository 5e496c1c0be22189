# A boat that reports to the post was taken for it
- State: fixed
- Kind: wrong
- Case: `lab/wrong-place-is-taken-for-the-post`
- Found by: an independent tester (a model)
- Test: `TestThePostIsFoundByWhatItIsCalled` in `internal/lab/scenario/places`

**How it showed.** A cell saying "Command Post" outranked the name "Command Post (fire station)", and "Post-Office" outranked "HQ".

**Cause.** Any cell ranked above a described name, and a hyphen counted as a dash.

**Fix.** A cell and a name now rank alike, so if they point at two places the planner asks. A dash needs a space.
