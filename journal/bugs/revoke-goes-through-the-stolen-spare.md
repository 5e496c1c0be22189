# `site revoke` went through the spare that it was revoking
- State: fixed
- Kind: security
- Case: upgrade/revoke-goes-through-the-stolen-spare
- Found by: a tester (a model)
- Test: `TestARevocationGoesThroughOneNodeThatItDoesNotRevokeOrIsNotBegun`

With `TIDECAST_NODE=POST,SPARE` it chose the thief for his higher term. The revocation kept that term, and the site later delivered his five updates.

The node that is asked decides which terms stand, so only the operator can choose it. `site revoke` and `site upgrade` now take one node, and `revoke` refuses the one that it names. Leaving only that one out of a list would still let a second stolen spare be chosen.

Cost: with a list in `TIDECAST_NODE`, these two need `--node`. A node can no longer spread its own revocation.
