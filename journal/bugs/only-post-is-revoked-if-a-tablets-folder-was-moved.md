# The only post could be revoked once any tablet's folder had been moved
- State: fixed
- Kind: promise
- Case: `only-post-is-revoked-if-a-tablets-folder-was-moved`
- Found by: an independent tester (a model)
- Test: `TestOnlyTheLastPostIsSparedWhicheverFoldersHaveBeenMoved` in `internal/host/enrol`

**How it showed.** A site had no spare, and one tablet's folder had been moved off the key stick. `site revoke post` succeeded, and the site stopped.

**Cause.** [I had counted any member whose folder is gone](stolen-post-cannot-be-revoked-if-the-spares-folder-was-moved.md) as a possible spare, and written that off as a cost. But moving folders is plain use.

**Fix.** Another post must be shown: it is the first post, or has its file on the stick, or the node says that it is the acting post.

**Cost.** If a spare's folder has been moved and it has not been promoted, you must promote it, or run `site spare`, before you revoke the post.
