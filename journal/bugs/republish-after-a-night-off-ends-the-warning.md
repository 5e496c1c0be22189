# `republish` after a restart ended the warning, and admitted nothing
- State: fixed
- Kind: loss
- Case: `operator/republish-after-a-night-off-ends-the-warning`
- Found by: an independent tester (a model)
- Test: `TestARulingEndsNoWarningOfUpdatesWhoseHoldersAreOff` in `internal/protocol/ledger`

**How it showed.** The post warned of 50 withheld updates. The site was switched off and on, and their holders stayed off. `republish` ended the warning, and `export` passed with none of the 50. The runbook's next step wipes the tablets.

**Cause.** Reports of withheld packets are only in memory. With none, the ruling was for no packets, and so counted as complete.

**Fix.** The void term's mark, which every node saves as a debt, counts as a report. What it covers and the node cannot get is [a gap in the ruling](false-sighting-stretches-a-ruling.md), which keeps the warning up and is owed.

**Cost.** A warning of updates that are gone for good ends only with `--dismiss`.
