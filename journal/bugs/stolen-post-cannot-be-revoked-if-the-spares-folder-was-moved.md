# A stolen post could not be revoked once the spare's folder had been moved
- State: fixed
- Kind: promise
- Case: `stolen-post-cannot-be-revoked-if-the-spares-folder-was-moved`
- Found by: an independent tester (a model)
- Test: `TestEitherOfTwoPostsCanBeRevokedAfterTheOthersFolderHasBeenMoved` in `internal/host/enrol`

**How it showed.** The spare's folder had been moved off the key stick, and the spare promoted. `site revoke post` called the stolen one "the site's only post".

**Cause.** [My fix for the other way round](only-spare-cannot-be-revoked.md) had a rule for the first post alone.

**Fix.** The command refuses only where the stick shows that every other member is a plain tablet.

**Cost.** Once any folder has been moved off the stick, nothing stops you from revoking the only post. `site spare` then makes another.
