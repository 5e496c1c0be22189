# On a slow machine `cot-out` sent an old position before the latest
- State: fixed
- Kind: promise
- Case: `TestAClientGetsTheLatestOfALongHistoryAndThenWhatIsNew`, with the race detector on a busy machine
- Found by: review
- Test: `TestAStepThatIsCutShortSendsNoOutdatedEventUnlessTheRestDoesNotCome` in `internal/api/backfill`

**How it showed.** That test failed once: its client got a boat's position 2513, and then 2999.

**Cause.** The bridge reads a step of 1000 updates forwards, and adds its events backwards. A turn ends after 2.5 s, and it then added the part that it had, though the rest of the step outdated it.

**Fix.** It keeps that part while the step goes on. It adds it as soon as the node says that a reader waits, a turn brings nothing, or another step is begun.
A turn whose first update takes over 2.5 s is still taken for a sign that the node lacks it. Older events may then come first.

**Cost.** Events before a gap may come up to 4 s later, if the node has yet to report the gap.
