# `site revoke` through a plain tablet misses a wrong key stick
- State: fixed
- Kind: security
- Case: none
- Found by: review
- Test: `TestRevokingThroughAPlainTabletFailsIfThePostKnowsAnotherKeyByThatName` in `cmd/tidecast`

Two copies of `site.key` have each enrolled a "Boat". [At the post, the command notices](revoking-with-the-second-stick-leaves-the-thief-in.md) that it has revoked the wrong one. A plain tablet has no roster, so there it exited 0.

**Fix.** The post answers each revocation that it hears of from another node, in a signed fact: the key that its roster has by that name, or none. The command waits for that while its node hears the post, and fails if there is such a key.
A tablet that hears no post still says that it cannot tell.

**What would not do.** Nodes could shut out every member of that name. But the cure for a doubled number is to revoke a tablet and enrol it again from the other copy, perhaps under the same name.

**Cost.** One more fact for each such revocation, of a new kind. The command takes a round trip to the post longer, and at most 15 s.
