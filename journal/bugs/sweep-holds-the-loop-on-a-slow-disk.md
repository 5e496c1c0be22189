# One step of a sweep held a node up for seconds
- State: fixed
- Kind: promise
- Case: `TestABranchOnASlowDiskLeavesTimeForTheLinks`, which failed now and then
- Found by: review
- Test: `TestNoStepOfASweepReadsAllOverItsLot` in `internal/protocol/ledger/rescue`

**How it showed.** On a busy machine, a holder whose disk took 10 ms for each read lost its link while it let go of a branch. I had first put that down to the machine.

**Cause.** I dumped the stack whenever the node took over 0.6 s to give its status. It was always the last step of a lot, which read the last packet of each of its 128 blocks. That took 1.3 s, and more under load.

**Fix.** What that step needs is noted while the lot is read, 16 blocks at a time.

**Cost.** None.
