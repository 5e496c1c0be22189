# The third release ran beside spools that it could not read
- State: fixed
- Kind: loss
- Case: `rollback-strands-spools`
- Found by: review
- Test: `TestTheThirdReleaseRefusesAFolderThatThisOneHasUsed` in `internal/api/bridge`

**How it showed.** After going back to that release, a bridge started as usual, and what waited was never sent.

**Cause.** It looks only for `.db` files.

**Fix.** The database that it opens first is there, with a bbolt format number that it refuses. It exits with `version mismatch`.

**Wrong turns.** It sets aside a file that is merely invalid, and goes on. A directory of that name would trip tools that read every file.

**Cost.** A file of 8 KB for each session. An older `mqtt` that is also given other topics opens another name, and does run.

**Withdrawn.** The fifth release writes no such file, and removes any that it finds. Going back is not supported, and the spools stay whole for the
next run of a release that reads them.
The sixth [writes it again](old-bridge-strands-spools.md).
