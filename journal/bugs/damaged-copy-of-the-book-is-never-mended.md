# The second file of facts was never read back
- State: fixed
- Kind: promise
- Case: `posts/damaged-copy-of-the-book-is-never-mended`
- Found by: a tester (a model)
- Test: `TestEveryStateFileOfARunningNodeIsMended` in `internal/protocol/ledger`

**How it showed.** With `facts-copy.state` zeroed under a running tablet, damage to `facts.state` 35 s later left it with none of its 200 updates.

**Cause.** The check that runs every 10 s left out that file, and the manifest of the index.

**Fix.** It reads both.

**What it cost.** Two small reads every 10 s.
