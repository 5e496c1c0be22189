# A tracker's next position replaces its alarm in the state, so a late tablet never gets the alarm
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: no test yet

Both have one uid, and so one subject. The map and `cot-out` keep an alarm that they have read.

It has no fix yet.
