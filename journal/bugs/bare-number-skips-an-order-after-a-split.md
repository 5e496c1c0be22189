# A bare number crossed a branch with no notice
- State: fixed
- Kind: wrong
- Case: `leads/bare-number-skips-an-order-after-a-split`, K20
- Found by: an independent tester (a model)
- Test: `TestABareNumberThatABranchUsedTooGetsANotice` in `internal/protocol/ledger`

**How it showed.** A reader resumed with `after=15` after a split. It missed five orders and got five updates twice.

**Cause.** A cursor with no term was never checked.

**Fix.** A node saves the ranges of numbers that it has delivered from branches, and answers `branch` to a bare number in one. Any other node gives the notice when it meets the recovered update whose origin has that number. `from=` is not checked, and the client sends its own bare numbers that way.

**Wrong turns.** Refusing every number above a fork would send such a reader back at each reconnection, for good.

**What is left.** A number does not say what was read. A reader that moves to a node which never had the branch, is not told until [word of the branch](bare-number-misses-a-branch-that-never-comes-again.md) has come.

**Cost.** A reader that did read the surviving side under such a number reads those updates again. Each branch adds two numbers to the state file, up to eight pairs.
