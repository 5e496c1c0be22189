# A read of old updates on a dead card froze the node
- State: fixed
- Kind: hang
- Case: `storage/dead-card-freezes-the-node`
- Found by: an independent tester (a model)
- Test: `TestAReaderIsToldOfAGapWhereHeldPacketsCannotBeRead` in `internal/protocol/ledger/reading`

**How it showed.** The node spun with its lock held: no status, no relaying, and no answer to SIGTERM.

**Cause.** The search for an update tried again when a held packet read as nothing. It counted on that read having dropped the packet.

**Fix.** The store now drops it. A process that is out of open files still reads nothing and drops nothing, so the search also ends if the packet is still counted.
