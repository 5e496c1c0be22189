# The one spare could not be revoked once the post's folder had been moved
- State: fixed
- Kind: promise
- Case: `only-spare-cannot-be-revoked`
- Found by: an independent tester (a model)
- Test: `TestEitherOfTwoPostsCanBeRevokedAfterTheOthersFolderHasBeenMoved` in `internal/host/enrol`

**How it showed.** `site/post` had been moved off the key stick, not copied. `site revoke` then called the spare "the site's only post".

**Cause.** Posts were counted by their files on the stick.

**Fix.** Any member whose folder is gone may be a post. My first fix counted only the first post, and a tester found [its mirror](stolen-post-cannot-be-revoked-if-the-spares-folder-was-moved.md).

**Cost.** As there.
