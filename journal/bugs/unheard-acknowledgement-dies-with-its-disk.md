# An acknowledgement that no post has heard is lost with its tablet's disk
- State: open
- Kind: loss
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: no test yet

Neighbours keep copies of urgent reports, but not of acknowledgements.

It has no fix yet.
