# A stolen post could not be revoked once the spare's folder had been moved
- State: fixed
- Kind: promise
- Case: `stolen-post-cannot-be-revoked-if-the-spares-folder-was-moved`
- Found by: an independent tester (a model)
- Test: `TestOnlyTheLastPostIsSparedWhicheverFoldersHaveBeenMoved` in `internal/host/enrol`

**How it showed.** The spare's folder had been moved off the key stick, and the spare promoted. `site revoke post` called the stolen one "the site's only post".

**Cause.** [My fix for the other way round](only-spare-cannot-be-revoked.md) had a rule for the first post alone.

**Fix.** The command also counts the post that its node names. My first fix counted every member whose folder is gone, and [undid the guard](only-post-is-revoked-if-a-tablets-folder-was-moved.md).

**Cost.** As there.
