# The last post could be revoked if it was a spare whose folder had been moved
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestTheLastSpareIsSparedThoughItsFolderHasBeenMoved` in `internal/host/enrol`

**Cause.** `site revoke` spared the last post only if the key stick still had its `post.key`.

**Fix.** While no other post or spare is known, it revokes only a member whose folder shows it to be a plain tablet. The post that the running node names counts as known.

**Cost.** With every folder moved and the acting post revoked, even a tablet can be revoked only after a takeover, or after `site spare`.
