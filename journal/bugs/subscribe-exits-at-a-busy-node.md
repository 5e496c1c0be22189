# `subscribe` exited at a node that had too many readers
- State: fixed
- Kind: promise
- Case: `clients/subscribe-exits-at-a-busy-node`
- Found by: an independent tester (a model)
- Test: `TestNoCommandTakesABusyNodeForARefusalOrForNoNode` in `cmd/tidecast`

**How it showed.** After a restart of its node, 512 other readers were in first. `subscribe` got 429, and exited 1.

**Cause.** The commands' client took only 503 for a busy node. The map and `cot-out` had each been mended apart.

**Fix.** The client takes 429 for busy too, and a proxy's 429 or 408, so every command that waits for a node waits for these.

`site add` had the opposite mistake. It took a busy node for no node, and skipped its check for an old copy of the site's folder. It now stops, with the node's reason.
