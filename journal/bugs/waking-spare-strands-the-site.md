# A spare that wakes with two of the panel strands the site
- State: fixed
- Kind: wrong
- Case: takeover/waking-spare-strands-the-site
- Found by: a tester (a model)
- Test: `TestAPostThatLosesItsPanelAndASpareWaitsForEither` and `TestASpareCannotTakeOverOnAPanelThatThePostHasLeft` in `internal/protocol/ledger`

**How it showed.** The spare and two more members slept, and the post went on without them. They woke, linked to each other first, and took over on the old panel. All 20 updates since were renumbered.

**Cause.** The post left its panel on a timer, and nothing told the sleepers. The tester suggested a longer wait after a thaw, but links can always come later than that.

**Fix.** The post waits until its [heirs](../heirs-of-a-panel.md) have saved the new panel.

**Cost.** It accepts nothing while those three sleep. The case was [restaged](../restaged-cases.md) to allow that wait, with its reason, and the port still fails on 89f110f.
