# A tablet that could not write counted as a witness
- State: fixed
- Kind: wrong
- Case: `leads/read-only-tablet-counts-as-a-witness`
- Found by: an independent tester (a model)
- Test: `TestATabletThatCannotWriteIsNoWitness` in `internal/protocol/ledger`

**How it showed.** One of two tablets restarted with a read-only card. The post said `accepting`, and the next update got `unknown`.

**Cause.** The tablet sent a true receipt for what it had, and the post took that for a promise to store more.

**Fix.** It still sends receipts, but echoes no beat while its disk is in trouble.

**Wrong turns.** Withholding the receipts too would have thrown away true word of what is on that disk.

**Cost.** None that was measured.
