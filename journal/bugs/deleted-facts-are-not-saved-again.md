# Deleted facts were not saved again
- State: fixed
- Kind: security
- Case: `leads/deleted-facts-are-not-saved-again`
- Found by: an independent tester (a model)
- Test: `TestARevocationOutlivesDamageToItsFile` in `internal/protocol/ledger`

**How it showed.** `facts.state` was deleted under a running tablet. After a clean restart it gave a revoked tablet 100 updates.

**Cause.** Facts were written only when one was new.

**Fix.** Both state files are read back every 10 s and at a stop, and are saved again unless both copies are whole.

**What is left.** A file that is deleted while the node is off cannot be known to have existed. The node learns its facts again from its first honest neighbour.
