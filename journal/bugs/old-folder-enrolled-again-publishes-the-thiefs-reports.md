# Old folder enrolled again publishes the thiefs reports
- State: open
- Kind: security
- Case: `crews2/old-folder-enrolled-again-publishes-the-thiefs-reports`
- Found by: an independent tester (a model)
- Test: `test/open/crews2/old-folder-enrolled-again-publishes-the-thiefs-reports.py`

**How it shows.** It takes one ordinary fault. The tester saw this: a tablet is stolen under 89f110f, and found and enrolled again after the upgrade. The thief's alarm is published, and the new crew is listed for the thief's acknowledgement. 89f110f has it too: the fix does not cover its folders.

**Cause.** As the tester read the code: node/owner.go `takeFolder` takes a folder with no `member-` file for its own.

It has no fix yet.
