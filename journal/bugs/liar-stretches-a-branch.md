# A member that lied could cause needless `branch` notices
- State: fixed
- Kind: security
- Case: its test
- Found by: review
- Test: `TestAMemberCannotStretchABranchOverNumbersThatItNeverUsed` in `internal/protocol/ledger`

**How it showed.** A real branch ended at update 11. A member with a changed program said that it ended at 1,000. Its neighbour then sent a reader that asked for `after=12` back to 10, perhaps for good.

**Cause.** Nodes [took a branch's last number from its holders](bare-number-misses-a-branch-that-never-comes-again.md), since the post's mark counted only packets.

**Fix.** The post signs the count of updates in each mark, and nodes take that over any holder's word.

**Cost.** A mark keeps its 89 bytes, so it has only 39 bits for packets, 36 for updates and 20 for its skip. At 91 bytes it no longer fitted beside a packet.
At 90 it did, yet the kept trials `7541277` and `930043-seed-801` broke `admission`, which was not traced.
A branch that an earlier release marked has no such count, so there the holders are still believed: a needless notice is safer than a missed one.
