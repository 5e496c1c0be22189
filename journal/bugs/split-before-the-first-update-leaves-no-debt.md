# A split from before the first update left no debt across an upgrade
- State: fixed
- Kind: loss
- Case: `rulings2/split-before-the-first-update-leaves-no-debt`
- Found by: an independent tester (a model)
- Test: `TestWhatIsAcceptedAfterAnUpgradeIsOwedThoughTheSplitIsOlder` in `internal/protocol/ledger`

**How it showed.** As in [its neighbour](split-across-an-upgrade-leaves-no-debt.md), on a site that had split before its first update.

**Cause.** The losing post had no packet of an earlier release, and so signed no empty repayment.

**Fix.** A branch from the very first packet always makes a debt.

**Cost.** If an earlier release recovered such a branch, and a tablet returns with its mark, exports fail though they are whole.
