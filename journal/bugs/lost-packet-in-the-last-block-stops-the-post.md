# A restarted post accepted nothing until `promote` if a packet of its last block was lost on every disk
- State: fixed
- Kind: hang
- Case: `disks2/lost-packet-in-the-last-block-stops-the-post`
- Found by: an independent tester (a model)
- Test: `TestAPostResumesThoughAPacketOfItsLastBlockIsLostEverywhere` in `internal/protocol/ledger`

**How it showed.** It takes several faults (the same packet on every disk). With every member in reach, the restarted post accepted nothing in 70 s, and mostly said that it "waits for its log to be refilled".

**Cause.** A term could open only where the log had its block whole, and live runs start only with a block. So the refill never ended.

**Fix.** Once the refill has stood still for 10 s, a post whose own log is otherwise whole opens its term at the log's end. It fills that block with empty packets, and all live runs start with the next one.
Tablets fetch the rest of the holed block as history. A receipt never steps over a packet beyond the mark, so witnesses hold all of it first.

**What was weighed.** To open before the hole would give numbers again. To open at the next block with no padding would let an unmarked packet of the old term fill the space. A flag in the opening would have changed a stored format, so tablets go by a neighbour's live run.

**Cost.** A wait of 10 s, and up to 63 empty packets. A post that has lost its very last packet does not know where its numbers end, and a spare cannot learn from answers what follows such a hole.
Both still wait for `promote`, and steadily say so (`TestAPostWhoseRefillHasStoppedKeepsSayingSo`).

A spare with the same hole [leaves the post to resume](spare-stops-a-post-resuming-over-a-hole.md).
