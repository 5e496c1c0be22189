# A tablet that was stolen before the upgrade, and enrolled again after it, published the thief's reports
- State: fixed
- Kind: security
- Case: `crews2/old-folder-enrolled-again-publishes-the-thiefs-reports`
- Found by: an independent tester (a model)
- Test: `TestAMemberSendsNothingFromAnEarlierReleasesFolderOfAnother` in `internal/node`

**How it shows.** It takes one ordinary fault. The tester saw this: a tablet is stolen under 89f110f, and found and enrolled again after the upgrade. The thief's alarm is published, and the new crew is listed for the thief's acknowledgement. 89f110f has it too: the fix does not cover its folders.

**Cause.** A folder that only an earlier release has used names no owner, so the new member takes it for its own.

**Fix.** `site install` marks such a log as another's when it puts keys in a folder that has none. For keys that are copied by hand, `identity.key` now says when it was made. Unmarked reports and acknowledgements that are all older than that are set aside too.

**Cost.** A member's own unmarked files are set aside, with the warning, in two cases: its keys were deleted and installed again, or it was enrolled by this release and its clock was behind that time.

**Not covered.** Keys that are copied by hand, if an earlier release made them or the thief's files are dated later.
