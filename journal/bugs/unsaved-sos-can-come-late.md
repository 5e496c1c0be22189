# An SOS that could not be saved can come after its sender's later reports
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: no test yet

It may wait at a relay while its sender restarts and forgets it.

It has no fix yet.
