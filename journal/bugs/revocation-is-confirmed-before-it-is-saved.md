# `site revoke` said that it was done before the node had saved it
- State: fixed
- Kind: security
- Case: none
- Found by: an independent tester (a model)
- Test: `TestARevocationIsConfirmedOnlyOnceItIsSaved` in `internal/node`

**How it showed.** A tester saw it in the code. A node with no links and a disk that took no writes answered yes. After a restart nobody would have known of the revocation.

**Cause.** The call returned once the fact was in memory. `republish` and appointments did the same.

**Fix.** All three wait for the save, and fail if that does or takes 8 s. The node still acts on the word and spreads it.

**Cost.** One sync. A node with a bad disk reports failure even if its neighbours have saved the word, and the command can safely be run again.
