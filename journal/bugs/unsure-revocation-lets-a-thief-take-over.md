# A former post that was revoked out of touch could take over from a working post
- State: fixed
- Kind: security
- Case: none
- Found by: review
- Test: `TestAFormerPostThatIsRevokedOutOfTouchCannotTakeOver` in `internal/protocol/ledger`

A node that hears no post makes an unsure revocation, and the key's newest term was followed until the operator ran the command again. That held even once the word had reached the true post.

The post now answers an unsure revocation with [a closure](post-revoked-before-the-upgrade-still-publishes.md) at once, unless the revocation names a later term than its own. [One case has no fix](unsure-revocation-with-no-post.md).

Cost: as after a second run of the command, a true term that neither the post nor the revoking node had heard of is withheld until `republish`.
