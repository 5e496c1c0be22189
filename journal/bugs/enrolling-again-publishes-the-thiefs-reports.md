# Enrolling a device again publishes its thief's reports
- State: fixed
- Kind: security
- Case: `upgrade/enrolling-again-publishes-the-thiefs-reports`
- Found by: a tester (a model), on real processes
- Test: `TestAMemberSendsNothingThatAnotherSavedInItsFolder` in `internal/node`

Saved reports and acknowledgements did not say whose they were, and are signed when they leave. So the new member signed the thief's.

An empty file now names the folder's member. Any other member renames that one's files before it reads them, and warns of it. Neighbours' reports stay, since they have their own signatures.
A folder that only earlier releases have used has no such file, and is taken to be its present member's.
