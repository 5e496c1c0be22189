# A card that hung froze its relay
- State: fixed
- Kind: hang
- Case: `record1/hung-card-freezes-a-relay-after-a-minute`
- Found by: an independent tester (a model)
- Test: `TestADiskThatHangsHoldsUpOneReadAndAFrozenOneIsStillRead` in `internal/base/vfs`

**How it showed.** After 54 s the relay answered no status and relayed nothing.

**Cause.** The node's loop read a packet that had left its memory, to answer the roll. That read went with [another fix](tablet-sheds-the-last-copy-of-orders-beside-a-bad-packet.md), and the case then passed. But with a reader of history added, the relay still froze.

**Fix.** Once a job has taken 2 s, the loop's reads go by way of a goroutine. One that takes 2 s fails, and so do all others until it returns. The log then fetches those packets from other nodes. To stop all reads of a hung disk would have been simpler, but a frozen file system can still be read, and may have the only copy.

**Cost.** One pause of 2 s. A read that hangs before any job has done so for 2 s still stops the node until the card answers.
