# A tablet that had been off called unused numbers a branch
- State: fixed
- Kind: wrong
- Case: `room/tablet-that-was-off-calls-unused-numbers-a-branch`
- Found by: an independent tester (a model)
- Test: `TestATabletThatWasOffSendsBackOnlyTheNumbersThatABranchUsed` and `TestABareNumberGetsANoticeFromATabletThatWasKilledAsItDeliveredTheBranch` in `internal/protocol/ledger`

**How it showed.** A branch had updates 11 and 12, both photos, and was still owed. A tablet that had never seen it answered `branch` to `after=50000`, at every poll.

**Cause.** [The fix for killed tablets](bare-number-crosses-a-branch-after-a-kill.md) took each owed packet for 1,024 updates, and took every start for one after a crash. I had judged a needless notice harmless, and the wait for a repayment short.

**Fix.** There is no guess now. A holder reads the branch's last number from its shelf, and sends it with the debt. A clean stop is saved as such, and leaves nothing forgotten.

**Cost.** Eight bytes in a debt, and one more save at a stop and at the next start. The number is not signed. A member that lies can cause needless notices at tablets that have crashed, until the branch is repaid.

**Since then.** [Every node heeds a branch's range](bare-number-misses-a-branch-that-never-comes-again.md), so none needs to save how it stopped.
