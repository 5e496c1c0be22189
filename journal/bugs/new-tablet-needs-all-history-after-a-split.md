# A new tablet needs all history after a split
- State: fixed
- Kind: promise
- Case: state/new-tablet-needs-all-history-after-a-split
- Found by: an independent tester (a model)
- Test: `TestARecoveredUpdateSendsNoNewTabletBackToItsFork`

A new tablet had no state of three subjects after 100 s, since it was fetching the 40 MB that followed a fork.

**Cause.** Each node read the log again from the fork, to see whether a recovered update's subject had been removed.

**Fix.** The post [decides once whether a recovered update is superseded](../superseded-updates.md), which also has the cost. A tablet still does that reading for an update that an earlier release recovered, until a sweep of pages passes it.
