# An empty term kept dismissed updates from being republished
- State: fixed
- Kind: hang
- Case: `rulings2/empty-term-keeps-dismissed-updates-out`
- Found by: an independent tester (a model)
- Test: `TestAnEmptyTermKeepsNoDismissedUpdatesOut` in `internal/protocol/ledger`

**How it showed.** 50 updates were dismissed, and word then came of the same spare's empty second term. No `republish` ended the warning or brought the 50.

**Cause.** [A ruling that finds nothing keeps the warning up](republish-after-an-upgrade-ends-the-warning.md), and a ruling is only on the terms that are warned of.

**Fix.** A dismissed term counts as found. Ruling on all terms while that warning was up would have had the warning lead an operator to admit a thief's.

**Cost.** None.
