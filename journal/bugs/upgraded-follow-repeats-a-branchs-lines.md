# With no `--key`, a `publish --follow` that is killed and upgraded during a split repeats its last lines
- State: fixed
- Kind: wrong
- Case: `core3/upgraded-follow-repeats-a-branchs-lines`
- Found by: an independent tester (a model)
- Test: `TestLinesThatABranchMayHoldGoUnderTheEarlierKey` in `internal/api/follow`

**How it showed.** It takes several faults (a keyless `--follow` is killed and upgraded during a split with `promote`). The 10 lines that the losing post accepted after the last saved position came twice, with no remark (3 of 3).

**Cause.** `leaveSharedKey` moved to the new default key as soon as the present post listed no more lines under the old one. A branch still held some under the old key, and the post cannot match them with their new copies.

**Fix.** While the post has a branch to recover, or has passed over tablets that are not back, the lines that the log has already go under the old key. The run moves to its own key at the log's end.

**Weighed.** To do so at every upgrade would cover a post that does not know of the other side's promotion. But stations that share the old key could then lose equal lines with no fault at all.

**Cost.** Such stations run that risk if they are upgraded during a split, as they did under 89f110f. A run that was killed at the promoted post, and starts again at the one that it replaced, can still repeat its last lines.
