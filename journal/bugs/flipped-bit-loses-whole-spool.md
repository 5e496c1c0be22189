# One flipped bit lost a whole spool, moved a marker, or crashed every start
- State: fixed
- Kind: loss
- Case: `bridges/flipped-bit-loses-whole-spool`, `bridges/flipped-bit-moves-marker`, `bridges/flipped-bit-crashes-every-start`, `bridges/damaged-free-list-crashes-every-start`
- Found by: an independent tester (a model)
- Test: `TestAnyFlippedBitInASpoolIsMended` in `internal/api/bridge`

**How it showed.** 0 of 50 markers came; or one came at latitude 41.25 for 51.25; or the bridge panicked at each start.

**Cause.** bbolt checks only its first pages, and the bridge trusted the rest.

**Fix.** Each record has a CRC, which finds a flipped bit, and a hash, which proves the mending. Worse damage costs the records that it hits. The third release's databases are only read, one record at a time.

**Cost.** Twenty bytes a record. A flipped bit inside a body that the third release wrote still cannot be seen. Three cases had to be ported to the new format.
