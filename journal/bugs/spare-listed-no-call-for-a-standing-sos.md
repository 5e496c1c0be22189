# Under load and faults, a spare listed no call for an SOS that stood in the stream

- State: fixed (the list was right)
- Kind: wrong
- Case: seeds 9101 and 9102 of a tester's load script
- Found by: a tester (a model)
- Test: `TestAHeardAllClearEndsOnlyAnOlderCall` in `internal/api/picture`

**How it showed.** The script's check of standing calls failed on two seeds.

**Cause.** The check goes by the stream alone, and the list also has what the node has heard. Seed 9102 showed it again, and its record has the order of events. The crew sent its all-clear at 23.65 s, while the post was cut off.
The spare listed the call at 24.1 s, heard the all-clear at 24.61 s, and no longer listed it at 24.9 s. The stream got that all-clear later. Seed 9101 passed.

**Fix.** None was needed. The same run's complaint of a call that had not ended was the reverse: a new SOS that was heard and not yet published.
