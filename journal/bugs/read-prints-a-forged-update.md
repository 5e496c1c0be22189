# `read` prints an update that somebody has altered on the stick, and exits 0
- State: open
- Kind: security
- Case: W70
- Found by: a reader (a model) of the manual's warnings
- Test: `TestReadPrintsNoUpdateThatThePostDidNotSign` in `internal/host/stick`, which skips while it shows

**Cause.** `read` needs no keys, so it checks no signature. A forger need only put the packet's checksum right. `import` does check, so no node takes such an update.

**Not tried.** A stick could carry the site's public key, and `read` could check every signature against that. A forger could replace the key too, so `read` would also have to print its fingerprint, or be given a member's folder. That changes the stick's format.
