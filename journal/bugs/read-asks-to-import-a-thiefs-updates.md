# `read` failed for good over a thief's withheld updates
- State: fixed
- Kind: wrong
- Case: `operator/read-asks-to-import-a-thiefs-updates`
- Found by: an independent tester (a model)
- Test: `TestTheRescueOfABranchPassesOverAThiefsPartOfIt` and `TestAThiefsUpdatesStayOutThoughAnHonestPostHasRecoveredThem` in `internal/protocol/ledger`

The stream had every honest update, and the thief's 10 were dismissed. `read` of the post's export called those a stranded branch, told the operator to import them, and exited 1.

The survey took withheld packets only off the end of a branch, so it counted those beneath a crew's term. It also counted a thief's updates that a crew's post had recovered.
It now judges each packet by the term that made it, and each recovered update by its origin, as the post does. That costs nothing.
