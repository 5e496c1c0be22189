# A state file that had lost its padding was taken for empty
- State: fixed
- Kind: security
- Case: `storage/cut-state-file-forgets-a-revocation`
- Found by: an independent tester (a model)
- Test: `TestARevocationOutlivesDamageToItsFile` in `internal/protocol/ledger`

**How it showed.** With one byte cut from `facts.state`, a tablet linked with a revoked one and gave it 100 updates.

**Cause.** The size of a cell was worked out from the file's length, so every checksum failed.

**Fix.** Every size is tried. That alone would let a cut bring back an older value, so a value counts only if no later one can be hiding in what is cut off or unreadable. Facts only grow and prove themselves, so they are taken from an older copy too.
