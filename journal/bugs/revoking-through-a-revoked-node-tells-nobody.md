# `site revoke` said that a node was telling the mesh when nobody could hear it
- State: fixed
- Kind: security
- Case: `operator/revoking-through-a-revoked-node-tells-nobody`
- Found by: an independent tester (a model)
- Test: `TestRevokingThroughANodeThatCanTellNobodySaysSo` in `cmd/tidecast`

**How it showed.** A post was given up and revoked, and its laptop turned up again. `site revoke` of a stolen tablet succeeded on it with no remark, and the tablet read on.

**Cause.** The command checked only that the node had saved the word.

**Fix.** A node that knows itself to be revoked refuses a revocation, an appointment or a ruling. One that has not heard cannot tell that from being out of range, where the word is good and spreads with the first link.
So with no link to anybody but the member that is revoked, the command says that nobody has been told, and to run it through another node.

It still exits 0 then. The node has saved the word, and the manual lets a script revoke through a node that is cut off.

**Cost.** None.
