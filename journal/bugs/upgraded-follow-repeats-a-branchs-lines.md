# With no `--key`, a `publish --follow` that is killed and upgraded during a split repeats its last lines
- State: open
- Kind: wrong
- Case: `core3/upgraded-follow-repeats-a-branchs-lines`
- Found by: an independent tester (a model)
- Test: `test/open/core3/upgraded-follow-repeats-a-branchs-lines.py`

**How it shows.** It takes several faults (a keyless `--follow` is killed and upgraded during a split with `promote`). The tester saw this: the 10 lines that the losing post accepted after the last saved position came twice, with no remark (3 of 3). Each release alone passes, so it is only in the step from 89f110f. It is slight: the changelog says to upgrade in one piece, and to give a `--key`.

**Cause.** api/follow/station.go `leaveSharedKey` moves to the new default key as soon as the present post lists no more lines under the old one. A branch still holds some under the old key, and the post cannot match them with their new copies.

No fix has been built. Keeping the old key for the lines that are in the log at the upgrade would mend it, but stations that share that key would then lose some of those.
