# `cot-out` can miss a branch that its node leaves just as the bridge starts
- State: open
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestABranchThatIsLeftAsTheBridgeStartsIsTakenBack` in `internal/api/bridge/cotout` (skips while it shows)

**How it shows.** `TestOnlyTheThiefsPartOfAVoidBranchIsTakenBack` failed once on a busy machine: a thief's events were never taken back. That test now waits until the bridge follows the stream, and this one has the fault.

**Cause.** The bridge notices a branch by the cursor of its forward reader, which starts from a bare number and reads the last update again. If the history is served first, and the node leaves the branch before
that reader has had its update, no cursor is on the branch. The two readers start together, so the gap is short.

**Why it is open.** It was found too late to test a fix. The history should have the newest cursor that it has read checked too, as `follower.check` does for others.
