# A post that was off until the upgrade ended a warning too soon
- State: fixed
- Kind: loss
- Case: `keys/post-that-was-off-at-the-upgrade-ends-the-warning`
- Found by: an independent tester (a model)
- Test: `TestARulingAfterAnUpgradeEndsNoWarningUntilEveryTabletHasAnswered` in `internal/protocol/ledger`

**How it showed.** Under the third release a revoked spare's crew came home while the post was off. After the upgrade `republish` found 50 of their updates, and ended the warning without the other 70.

**Cause.** [The first fix](republish-after-an-upgrade-forgets-a-second-term.md) went by the terms that the node knew at its first start. This post heard of them a second later.

**Fix.** A term also counts as having no mark if an earlier release revoked its key. Every node can see that, whenever it hears.

**Cost.** On such a site a new post warns again of what was republished after the upgrade, until every tablet has answered it.
