# A dead bridge's catcher never ended, and swallowed an SOS
- State: fixed
- Kind: loss
- Case: `outside/catcher-never-ends-and-swallows-an-sos`
- Found by: a tester (a model)
- Test: `TestACatcherEndsThoughItsClientHasALongBacklogAndNeverHangsUp`

**How it showed.** A tracker that only writes had a backlog when `cot-out` was killed. Its connection stayed open, so it never called the new bridge, and its SOS went nowhere.

**Cause.** The garbage collector closed the descriptor through which a timer was to end the reading.

**Fix.** The catcher reads its one descriptor itself, with a deadline, and closes it before it touches the disk.
