# Under load and faults, a spare listed no call for an SOS that stood in the stream

- State: open
- Kind: wrong
- Case: seeds 9101 and 9102 of a tester's load script
- Found by: a tester (a model)
- Test: no test yet

**How it showed.** The script's check of standing calls failed on two seeds.

**Cause.** Not traced. The spare may have heard the crew's all-clear before that was published, in which case the list was right and the check is too strict.
