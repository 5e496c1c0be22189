# A post that is cut off, and its tablets, may call themselves current for 5 s though a successor has accepted more. Four simulated stories did not show it again
- State: open
- Kind: wrong
- Case: N100
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

A post that is cut off, and the tablets that follow it, count as current for 5 s, though a successor may already have accepted more; the check was changed and the nodes were not.

At 89f110f the evidence was in bugs/simulator-charged-an-update-to-the-wrong-post (seed 551453).

It has no fix yet.
