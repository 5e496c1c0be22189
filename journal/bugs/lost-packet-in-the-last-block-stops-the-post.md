# A restarted post accepts nothing until `promote` if a packet of its last block is lost on every disk
- State: open
- Kind: hang
- Case: `disks2/lost-packet-in-the-last-block-stops-the-post`
- Found by: an independent tester (a model)
- Test: `TestAPostResumesThoughAPacketOfItsLastBlockIsLostEverywhere` in `internal/protocol/ledger`, which skips while it shows

**How it shows.** It takes several faults (the same packet on every disk). The tester saw this: With every member in reach, the restarted post accepts nothing in 70 s. It "waits for its log to be refilled" in 91% of samples, falsely says "fewer than two other nodes are in reach" in 7%, and names `promote`, which does end it, in 1.4%. A packet lost in an earlier block costs no wait.

**Cause.** By reading, the rest of that block cannot be checked, so its refill never ends. Each new round of asking also hides the advice to promote.

**Fixed in part.** Once the refill has stood still for 10 s, the status steadily names the cause and `promote`, until a packet comes. `TestAPostWhoseRefillHasStoppedKeepsSayingSo` fails without that.

**What is left.** The post still waits. To open before the hole would give numbers again, which only an operator may cause. To open after it, a term's digest and every live run would have to start inside a block. That was not built.
