# `site revoke` through a plain tablet misses a wrong key stick
- State: open
- Kind: security
- Case: none
- Found by: review
- Test: `TestRevokingThroughAPlainTabletFailsIfThePostKnowsAnotherKeyByThatName` in `cmd/tidecast`

Two copies of `site.key` have each enrolled a "Boat". [At the post, the command notices](revoking-with-the-second-stick-leaves-the-thief-in.md) that it has revoked the wrong one. A plain tablet has no roster, so there it exits 0.

**So far.** The command says that it cannot tell, and the post's status marks the revocation as "not the one on the roster". That is no fix.

**What would not do.** Nodes could shut out every member of that name. But the cure for a doubled number is to revoke a tablet and enrol it again from the other copy, perhaps under the same name.

**Left to try.** The post could answer each revocation through the mesh, and the command could wait for that.
