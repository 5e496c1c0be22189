# A thief's order stayed "not confirmed" if the revocation came after the branch
- State: fixed
- Kind: wrong
- Case: a tester's script; its tests replace it
- Found by: an independent tester (a model)
- Test: `TestAnOrderIsWithdrawnWhenItsPostIsRevokedAfterItsBranchWasLeft` in `internal/api/livemap`, `TestEachOrderOfABranchIsJudgedByItsOwnTerm` in `internal/api/livemap`

A crew had followed a thief, and heard of a later promotion before it heard of the revocation. ATAK was told to drop the thief's alarm, but the map never said "Do not act on it", even after a restart.

The map learnt that a branch was void only from the one notice with which it left it. [The earlier fix](revoked-thiefs-order-stays-on-the-map.md) had assumed that the revocation is what strands the branch.

A rewind now only marks alerts as not confirmed. The map then asks the node about each term that such an alert is from: at once, before it reads on, and every 2 s after that. It withdraws those of a term that is void.
This replaces the rule that spared the stream's own term, and it also spares what a stolen post accepted before its thief restarted it.
A recovered alert is judged both by its origin and by the term that carried it, since a thief can claim any origin.

It costs one refused request every 2 s for each term with an unconfirmed alert in the panel.
