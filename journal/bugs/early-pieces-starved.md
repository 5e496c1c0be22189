# A report's pieces starved where many ways met
- State: fixed
- Kind: promise
- Case: its test
- Found by: measuring
- Test: `TestNoPieceStarvesWhereManyWaysMeet` in `internal/lab/sim`

A tablet at the end of a levee sent photos flat out, and none was published for 35 s. Relays now pass a lane's earliest report first, and spare a neighbour that has more waiting than they have.
[The journal](../crews-answer.md#larger-sites) has the cause and each change's figures.
