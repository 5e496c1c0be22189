# A relay whose card failed its syncs would not start
- State: fixed
- Kind: promise
- Case: `record1/failing-syncs-keep-a-relay-from-starting`
- Found by: an independent tester (a model)
- Test: `TestARelayStartsThoughItsSyncsFailAndIsNoCopyUntilTheyWork` in `internal/protocol/ledger`

**How it showed.** It exited at every start, and the boat behind it got no orders.

**Cause.** A start syncs what it finds, and any error of that was fatal but for a read-only disk's.

**Fix.** Every such error is treated as that one was: the node reports trouble, and vouches for nothing until a sync has worked. A state file that could not be synced is made afresh at its next save. The simulator no longer excuses a refusal to start.

**Cost.** None.
