# Under a tester's load scripts, a put twice never ended, and an urgent reader once differed
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: no test yet

Each has a likely cause, but none was confirmed. The put may have been a keyed retry of a recovered file, which is now accepted.

It has no fix yet.
