# A promoted spare whose clock is ahead makes values expire early, with no warning
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: no test yet

Only a stand-in that has had a live packet since its start goes on from the post's time.

It has no fix yet.
