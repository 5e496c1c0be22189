# For seconds after a change of post, the live page and `tidecast status` can give a false lag, or point to a dead spare
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: no test yet

The worst lag is capped only once that tablet has reported. The dispatcher's screen also counts a dead post as a crew.

It has no fix yet.
