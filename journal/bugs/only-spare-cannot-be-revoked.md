# The one spare could not be revoked once the post's folder had been moved
- State: fixed
- Kind: promise
- Case: `only-spare-cannot-be-revoked`
- Found by: an independent tester (a model)
- Test: `TestOnlyTheLastPostIsSparedWhicheverFoldersHaveBeenMoved` in `internal/host/enrol`

**How it showed.** `site/post` had been moved off the key stick, not copied. `site revoke` then called the spare "the site's only post".

**Cause.** Posts were counted by their files on the stick.

**Fix.** The first post counts until it is revoked. A tester then found [its mirror](stolen-post-cannot-be-revoked-if-the-spares-folder-was-moved.md).

**Cost.** None.
