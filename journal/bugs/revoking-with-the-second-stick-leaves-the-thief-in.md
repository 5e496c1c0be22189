# `site revoke` with the wrong key stick reported success
- State: fixed
- Kind: security
- Case: `operator/revoking-with-the-second-stick-leaves-the-thief-in`
- Found by: an independent tester (a model)
- Test: `TestRevokingFailsIfTheNodeKnowsAnotherKeyByThatName` in `cmd/tidecast`

Both sticks had enrolled "tablet-4", each with its own key. The command revoked the unused one, the post listed the name as revoked, and the stolen tablet read on.

The command now asks the node whom it knows, and fails if another key has that name. The post's status marks such a revocation "not the one on the roster". `site add` compares keys too.

A plain tablet knows only its neighbours, so [it waits for the post's answer](wrong-stick-through-a-plain-tablet.md).
