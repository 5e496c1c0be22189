# Ctrl-C skipped the check, and enrolled the tablet
- State: fixed
- Kind: promise
- Case: `runbook/ctrl-c-enrols-the-tablet-anyway`
- Found by: an independent tester (a model)
- Test: `TestAnInterruptedEnrolmentEnrolsNobody` in `internal/host/enrol`

A cancelled request counted as a post out of reach, so an old stick gave out a number that was in use. No `site` command looked at its signal.

The check now returns the interruption. `init` and `add` look for one before each folder, and last before they write `site.key`. It cost nothing.
