# If the panel dies during a hand-back, nothing is accepted until it or everybody answers
- State: open
- Kind: hang
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: no test yet

The returning post's poll does not go by the stand-in's answer.

It has no fix yet.
