# The test of a hole could leave a good copy of its packet
- State: fixed
- Kind: promise
- Case: its test, on a busy machine
- Found by: review
- Test: `TestAReaderAtAHoleIsToldWhereToGoOn` in `cmd/tidecast`

**How it showed.** Once in about 250 runs, its reader was told of no hole. With pauses of up to 0.4 s between the nodes it read all 400 updates, in 10 runs of 95.

**Cause.** It damaged the disks of three running nodes in turn. The first node's scrub could mend the packet from a node whose turn had yet to come, and a node that got that block last still had it in memory.

**Fix.** All nodes are stopped for the damage, and started again. What the reader must be told is the same.

**Cost.** None.
