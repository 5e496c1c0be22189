# A tablet that was stolen before the upgrade, and enrolled again after it, published the thief's reports
- State: fixed
- Kind: security
- Case: `crews2/old-folder-enrolled-again-publishes-the-thiefs-reports`
- Found by: an independent tester (a model)
- Test: `TestAMemberSendsNothingFromAnEarlierReleasesFolderOfAnother` and `TestAMemberKeepsItsOwnReportsInAFolderThatItCouldNotMark` in `internal/node`

**How it shows.** It takes one ordinary fault. The tester saw this: a tablet is stolen under 89f110f, and found and enrolled again after the upgrade. The thief's alarm is published, and the new crew is listed for the thief's acknowledgement. 89f110f has it too: the fix does not cover its folders.

**Cause.** A folder that only an earlier release has used names no owner, so the new member takes it for its own.

**Fix.** `identity.key` says that no earlier release has run under it in that folder, in a format that those refuse. `site add` writes that, and so does `site install` in a folder that has no keys. What an earlier release saved there is then another member's.

**A wrong guess.** The first fix compared the files' times with the time of enrolment. A thief who set the clock ahead passed that.

**Cost.** A member's own files from an earlier release are set aside, with the warning, if its keys were deleted and installed again.

**Not covered.** Keys that an earlier release made, if they are copied by hand.
