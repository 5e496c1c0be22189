# `cot-out` can miss a branch that its node leaves just as the bridge starts
- State: fixed
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestABranchThatIsLeftAsTheBridgeStartsIsTakenBack` in `internal/api/bridge/cotout`

**How it showed.** `TestOnlyTheThiefsPartOfAVoidBranchIsTakenBack` failed once on a busy machine: a thief's events were never taken back. That test now waits until the bridge follows the stream, and this one has the fault.

**Cause.** The bridge notices a branch by the cursor of its forward reader, which starts from a bare number and reads the last update again. If the history is served first, and the node leaves the branch before
that reader has had its update, no cursor is on the branch. The two readers start together, so the gap is short.

**Fix.** The bridge [asks about every term that it has served](../judging-served-terms.md), whichever reader brought it.
