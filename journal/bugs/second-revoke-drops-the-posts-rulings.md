# Revoking the post a second time dropped its dismissal
- State: fixed
- Kind: security
- Case: `thefts/second-revoke-drops-the-posts-rulings`
- Found by: an independent tester (a model)
- Test: `TestASureRevocationKeepsADismissalThatAnUnsureOneMissed` in `internal/protocol/ledger/authority`

**How it showed.** The post had dismissed a thief's updates after a mistaken `republish`. It was revoked through a node that heard nobody, and again as the command asks. All 10 were then published.

**Cause.** The first revocation did not list the dismissal, so it no longer stood. The second listed only rulings that stood.

**Fix.** Until a key's revocation is sure, its dismissals count as known. Its rulings to publish do not, since its thief may have made them.
