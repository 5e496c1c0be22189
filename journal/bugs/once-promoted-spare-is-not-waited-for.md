# Full tablets did not wait for a spare that had once been promoted
- State: fixed
- Kind: loss
- Case: `core/once-promoted-spare-is-not-waited-for`
- Found by: a tester (a model)
- Test: `TestFullDisksWaitForASpareThatWasOncePromoted` in `internal/protocol/ledger`

**How it showed.** A spare was promoted and gave the role back. While it was off later, small tablets shed on one proof, and the loss of the post took 16,374 of 40,010 updates.

**Cause.** A replaced post is taken for destroyed until it answers a roll, and no roll is called before a disk is nearly full.

**Fix.** Every node also counts it as back when it hears it stand by, which a spare does every 4 s, and saves that.

**What it cost.** Nothing.
