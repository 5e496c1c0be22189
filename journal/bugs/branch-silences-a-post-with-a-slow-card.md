# Recovering a branch silenced a post whose card was slow to read
- State: fixed
- Kind: promise
- Case: `trace/branch-silences-a-post-with-a-slow-card`
- Found by: a tester (a model)
- Test: `TestRecoveringABranchNeverHoldsUpAPostWithASlowCard` in `internal/protocol/ledger`

**How it showed.** With 10 ms for each read, a post that recovered a branch of 20 s gave no pulse for about 6 s, and lost the role.

**Cause.** To compare two clocks, it read three packets from the disk for each update that it packed. The steps that search and index the log were bounded only by counts, which assume a quick disk.

**Fix.** The times at a fork, and that of each version's packet, stay in memory. The rescuer and both readings of the log end a step after 50 ms.

**What it cost.** 24 bytes for each version that is remembered during a recovery.
