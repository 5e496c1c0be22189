# A bridge of the third release is not kept off spools that it cannot read
- State: open
- Kind: loss
- Case: N75
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

The guard that kept a third-release bridge off spools that it cannot read was removed, and its entry still counts as fixed.

At 89f110f the evidence was in 53e2dea3; bugs/rollback-strands-spools.

It has no fix yet.
