# A tablet that was stolen before the upgrade, and is enrolled again after it, publishes the thief's reports. Empty its folder first
- State: open
- Kind: security
- Case: `crews2/old-folder-enrolled-again-publishes-the-thiefs-reports`
- Found by: an independent tester (a model)
- Test: `test/open/crews2/old-folder-enrolled-again-publishes-the-thiefs-reports.py`

**How it shows.** It takes one ordinary fault. The tester saw this: a tablet is stolen under 89f110f, and found and enrolled again after the upgrade. The thief's alarm is published, and the new crew is listed for the thief's acknowledgement. 89f110f has it too: the fix does not cover its folders.

**Cause.** A folder that only an earlier release has used names no owner, so the new member takes it for its own.

It has no fix yet.
