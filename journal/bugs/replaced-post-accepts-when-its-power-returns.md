# A replaced post accepts when its power returns
- State: fixed
- Kind: wrong
- Case: takeover/replaced-post-accepts-when-its-power-returns
- Found by: a tester (a model)
- Test: `TestAPostThatComesBackWithItsPanelHasNotBeenReplaced` in `internal/protocol/ledger`

**How it showed.** The post and its panel lost power, and the spare forced a term. When the power returned, the post had its panel's answers before its relay had started, and gave out number 2 again.

**Cause.** A term had opened that the panel knew nothing of.

**Fix.** No spare takes over without the panel. See [heirs](../heirs-of-a-panel.md).

**Cost.** The spare waits for `promote`. If an operator gives that word, and the old post then comes back with its panel and no way to the rest, there is still a branch. That is the risk which the spare's status names.
The case was [restaged](../restaged-cases.md) to allow the wait, and the port still fails on 89f110f.
