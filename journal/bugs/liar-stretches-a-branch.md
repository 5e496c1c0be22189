# A member that lies can cause needless `branch` notices
- State: open
- Kind: security
- Case: its test
- Found by: review
- Test: `TestAMemberCannotStretchABranchOverNumbersThatItNeverUsed` in `internal/protocol/ledger`

**How it shows.** A real branch ends at update 11. A member with a changed program says that it ends at 1,000. Its neighbour then sends a reader that asks for `after=12` back to 10.
That lasts while the branch is owed, which for a void one may be for good. No update is lost or forged, and readers that keep whole cursors are not affected.

**Cause.** Nodes [take a branch's last number from its holders](bare-number-misses-a-branch-that-never-comes-again.md), and nothing proves their word. The post's mark counts packets, not updates.

**Left to try.** The post could sign the last update's number in each mark, which is a new format.
