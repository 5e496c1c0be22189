# `site revoke` took two revoked nodes for the mesh
- State: fixed
- Kind: security
- Case: `keys/two-revoked-nodes-say-they-tell-the-mesh`
- Found by: an independent tester (a model)
- Test: `TestRevokingThroughNodesThatHearNoPostSaysSo` in `cmd/tidecast`

**How it showed.** A revoked post and a revoked tablet turned up together, and linked. `site revoke` on the post made no remark, and the stolen tablet read on.

**Cause.** [The first fix](revoking-through-a-revoked-node-tells-nobody.md) took any link for the mesh.

**Fix.** The command also says so when the node hears no working post. Three or more revoked nodes that have not heard, and have a post among them, look just like a working site.

**Cost.** None.
