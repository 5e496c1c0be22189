# With the acting post revoked and no folder left on the key stick, nothing could be revoked until a takeover
- State: fixed
- Kind: security
- Case: N117
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestATabletCanBeRevokedWithNoPostAndEveryFolderMoved` in `internal/host/enrol`

**Cause.** Only the folders on the stick showed who was a spare. With those moved, any member might be [the last post](last-spare-is-revoked-if-its-folder-was-moved.md).

**Fix.** `site.key` lists the spares. For those that an earlier release appointed, the command also counts each that its node has heard of.

**Cost.** A field in `site.key`, and `appointed` in `/v1/members`. A spare of an earlier release that the node has never heard of needs `site spare` again.
