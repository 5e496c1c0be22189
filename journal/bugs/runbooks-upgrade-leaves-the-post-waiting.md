# The runbook's order of upgrading left the post waiting
- State: fixed
- Kind: promise
- Case: `operator5/runbooks-upgrade-leaves-the-post-waiting`
- Found by: an independent tester (a model)
- Test: `TestAPostGoesByThePanelThatAnEarlierReleaseSaved` in `internal/protocol/ledger` pins the wait; only the manual changed

The runbook said to upgrade the post and any two tablets first. An upgraded post waits for its panel, as the changelog said. The runbook now names the panel.
