# After a split, an order waited for all the readings before it
- State: fixed
- Kind: promise
- Case: `shift/order-waits-behind-a-branchs-readings`
- Found by: a tester (a model)
- Test: `TestALongBranchsOrdersAndEndsComeBackFirstAndNothingComesTwice` in `internal/protocol/ledger`

**How it showed.** An order of the losing post reached the other side 35 s after they met, behind 12,000 readings.

**Cause.** As for [an alarm](sos-waits-behind-a-long-branch.md).

**Fix.** The same. It now takes under a second.

**What it cost.** The same.
