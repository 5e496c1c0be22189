# A standing alarm vanished until a long branch had come back
- State: fixed
- Kind: wrong
- Case: `sizes/sos-waits-behind-a-long-branch`
- Found by: a tester (a model)
- Test: `TestALongBranchsOrdersAndEndsComeBackFirstAndNothingComesTwice` in `internal/protocol/ledger`

**How it showed.** The losing post had listed a tracker's alarm after 30,000 packets. For 61 s after the sides met, no post listed it, and its last order came as late.

**Cause.** A branch came back strictly in its old order.

**Fix.** The post also [walks a long branch by its skips](../urgent-first-after-a-split.md), and publishes the urgent updates and ends at once. Both now come within a second.

**What it cost.** Past the first 32, a block of the branch is fetched twice for each urgent update. A recovered order may pass its publisher's earlier updates.
