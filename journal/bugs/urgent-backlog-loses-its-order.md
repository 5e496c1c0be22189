# A long backlog of urgent reports loses its order
- State: fixed
- Kind: wrong
- Case: its test, part of N56
- Found by: a tester (a model), on real processes
- Test: `TestALongBacklogOfShortUrgentReportsKeepsItsOrder` in `internal/lab/sim`

With no fault, report 509 of 600 passed 166 others. Those waited for the ration without asking, so the post dropped them as abandoned, and the next one's 30 s ran out.

Neither clock now runs while the ration holds up a lane, and a sender has only 168 urgent pieces on their way. The fix costs nothing.
