# A tablet shed the last copy of a packet that it had once failed to read
- State: fixed
- Kind: loss
- Case: `storage/written-off-last-copy-is-shed`
- Found by: an independent tester (a model)
- Test: `TestACopyMustHaveWhatThisNodeMayYetReadOrCouldMend` in `internal/protocol/ledger/keep`

**How it showed.** One read failed at the only good copy of a packet. The tablet later shed that segment, and the update was gone.

**Cause.** It compared the other copy only with what it still counted as held.

**Fix.** The other copy must also have whatever this disk has only failed to read. It must have any odd packet that would make one of its blocks whole, too: two copies with different holes mend each other. A packet that reads wrong is not waited for, or a hole that is on every disk would stop all shedding.
